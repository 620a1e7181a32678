package dev.weir.cli.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.runtime.control.ClusterStatus;
import dev.weir.runtime.control.JobStatus;
import org.junit.jupiter.api.Test;

class EarlierResponseTest {
  @Test
  void readsAbsentListsAndMapsAsEmpty() {
    ClusterStatus status =
        ApiJson.parseResponse(
            "{\"jobs\":[{\"stages\":[{}]}]}".getBytes(UTF_8), ClusterStatus.class);

    assertThat(status.lostProcesses()).isEmpty();
    assertThat(status.jobs().getFirst().halts()).isEmpty();
    assertThat(status.jobs().getFirst().stages().getFirst().eventCounts()).isEmpty();
  }

  @Test
  void keepsExpiredStatesUnknown() {
    JobStatus status =
        ApiJson.parseResponse("{\"expired_states\":null}".getBytes(UTF_8), JobStatus.class);

    assertThat(status.expiredStates()).isNull();
  }
}
