package dev.weir.iceberg;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.api.JobHaltedException;
import org.junit.jupiter.api.Test;

class CommitStateTest {
  private static final String VERSION_1 =
      """
      {"format_version":1,"job_id":"job","epoch":3,"session":"b",\
      "last":{"checkpoint":4,"commit_record":"{}","directory":"a-0","shards":{"weir_commits":[0]}},\
      "pending":{"checkpoint":9,"commit_record":"{}","directory":"b-4","shards":{"events":[0,2],"weir_commits":[0]}},\
      "table_checkpoints":{"weir_commits":4},"abandoned_directories":["a-4"]}\
      """;

  @Test
  void readsAndWritesVersion1() {
    CommitState state = CommitState.decodeState(VERSION_1);
    assertThat(state.pending().shards().get("events")).containsExactly(0, 2);
    assertThat(state.encodeState()).isEqualTo(VERSION_1);
  }

  @Test
  void haltsOnLaterVersionOrDamage() {
    assertThatThrownBy(() -> CommitState.decodeState("{\"format_version\":2}"))
        .isInstanceOf(JobHaltedException.class)
        .hasMessageContaining("format_version=2");
    assertThatThrownBy(() -> CommitState.decodeState(VERSION_1.substring(0, 50)))
        .isInstanceOf(JobHaltedException.class)
        .hasMessageContaining("damaged");
  }
}
