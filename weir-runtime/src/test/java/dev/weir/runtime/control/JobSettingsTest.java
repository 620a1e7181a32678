package dev.weir.runtime.control;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.runtime.checkpoint.RecordJson;
import java.io.IOException;
import org.junit.jupiter.api.Test;

final class JobSettingsTest {
  @Test
  void reservesNothingForSettingsOfEarlierRevisionUntilTheyChange() throws IOException {
    String json =
        """

        {"parallelism":1000,"checkpointIntervalMillis":1000,"minWorkerCount":2,"clockJumpDecisions":{}}
        """;
    JobSettings saved = RecordJson.decodeRecord(json.getBytes(UTF_8), "", JobSettings.class);
    assertThat(saved.computeReservedBytes()).isZero();
    assertThat(saved.withMemoryDeclared().computeReservedBytes()).isEqualTo(125 << 20);
    assertThat(saved.withParallelism(4).computeReservedBytes()).isEqualTo(8 << 20);
  }
}
