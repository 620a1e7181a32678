package dev.weir.runtime.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.runtime.control.JobDefinition;
import java.io.IOException;
import java.util.Map;
import org.junit.jupiter.api.Test;

class RecordJsonTest {
  @Test
  void readsDefinitionWithLargestFile() throws IOException {
    JobDefinition definition =
        new JobDefinition("job", null, Map.of(), "/", Map.of("/limits.csv", new byte[16 << 20]));
    byte[] document = RecordJson.prependHeader("header", RecordJson.encodeRecord(definition));

    assertThat(
            RecordJson.decodeRecord(document, "header", JobDefinition.class)
                .files()
                .get("/limits.csv"))
        .hasSize(16 << 20);
  }
}
