package dev.weir.connectors.kafka.follow;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.api.JobHaltedException;
import dev.weir.api.source.PartitionPosition;
import org.junit.jupiter.api.Test;

final class FollowPositionTest {
  @Test
  void readsVersion1() {
    PartitionPosition stored =
        new PartitionPosition(3, 90, false, "follow1 14\nkafka2 commits\nkafka2 rows", 7);
    FollowPosition position = FollowPosition.decodePosition(stored);

    assertThat(position.rows()).isEqualTo(new PartitionPosition(3, 90, false, "kafka2 rows", 7));
    assertThat(position.commits()).isEqualTo(new PartitionPosition(0, 14, false, "kafka2 commits"));
    assertThat(position.encodePosition()).isEqualTo(stored);
  }

  @Test
  void refusesPlainPosition() {
    assertThatThrownBy(
            () -> FollowPosition.decodePosition(new PartitionPosition(3, 90, false, "kafka2 rows")))
        .isInstanceOf(JobHaltedException.class)
        .hasMessageContaining("without the option follow");
  }
}
