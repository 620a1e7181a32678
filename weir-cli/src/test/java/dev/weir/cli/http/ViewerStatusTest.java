package dev.weir.cli.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.weir.runtime.control.JobStatus;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class ViewerStatusTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "Task 0 is saturated. Most of its records have the key alice: x.",
        "Cannot publish checkpoint 7: Key (id)=(alice) exists"
      })
  void hasNoKeyInAnyField(String message) {
    ObjectNode tree = ApiJson.convertToTree(JobStatus.createUnloaded("job", message));
    tree.put("state", "running");
    tree.putArray("stages")
        .addPOJO(
            new JobStatus.StageStatus("totals", List.of(), 0, 0, 0, 0, "alice", 0, 0, Map.of()));
    tree.putArray("halts")
        .addPOJO(new JobStatus.HaltStatus(0, "The key alice was saved with end=1"));
    tree.putArray("recoveries")
        .addPOJO(new JobStatus.RecoveryStatus(0, "The operator totals failed: alice", false, 0));
    tree.putArray("sinks")
        .addPOJO(
            new JobStatus.SinkStatus(
                "sink", "", List.of(), 0, 0, 0, 0, 0, "Cannot publish: alice"));
    JobStatus job =
        ApiJson.parseResponse(ApiJson.formatJson(tree).getBytes(UTF_8), JobStatus.class);

    assertThat(ViewerStatus.redactJob(job).toString())
        .contains(message.substring(0, 19), "The operator totals failed")
        .doesNotContain("alice");
  }
}
