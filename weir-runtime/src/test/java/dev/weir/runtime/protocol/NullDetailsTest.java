package dev.weir.runtime.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.api.source.PartitionPosition;
import dev.weir.runtime.checkpoint.RecordJson;
import java.io.IOException;
import org.junit.jupiter.api.Test;

final class NullDetailsTest {
  @Test
  @SuppressWarnings("NullAway") // A job's own source is not checked.
  void decodesPositionWhoseSourceGaveNullDetails() throws IOException {
    byte[] json = RecordJson.encodeRecord(new PartitionPosition(1, 2, false, null));

    assertThat(
            RecordJson.createMapperBuilder()
                .annotationIntrospector(new RequiredComponents())
                .build()
                .readValue(json, PartitionPosition.class))
        .isEqualTo(new PartitionPosition(1, 2, false, ""));
  }
}
