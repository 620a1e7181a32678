package dev.weir.cli;

import static dev.weir.cli.testing.CountingJobFiles.readPublishedOffset;
import static dev.weir.cli.testing.CountingJobFiles.verifyOutput;
import static dev.weir.cli.testing.CountingJobFiles.waitForProgress;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.weir.cli.testing.CountingJob;
import dev.weir.cli.testing.ProcessTest;
import dev.weir.cli.testing.Weir;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ClusterCommandTest extends ProcessTest {
  @Test
  void omittedFlagsKeepTheBackupsOfASchedule() throws Exception {
    weir.runCommand("cluster start --directory cluster --workers 1 --coordinators 1");
    weir.runCommand("submit " + COUNTING_JOB + " --cluster cluster");
    String schedule = "schedule counting --cluster cluster --every 1h --keep ";
    weir.runCommand(schedule + "5 --backup-to site2");
    Path manifests = directory.resolve("site2/jobs/_backup-counting/backups");

    assertThat(weir.readJson(schedule + "10").at("/schedule/backup/kept_count").asInt())
        .isEqualTo(10);
    for (int count = 0; count < 4; count++) {
      waitForProgress(output);
      weir.runCommand("backup counting --cluster cluster --to site2");
    }
    assertThat(manifests.toFile().list()).hasSizeGreaterThanOrEqualTo(4);
  }

  @Test
  void operatesJobWithExactOutput() throws Exception {
    weir.runCommand("cluster start --directory cluster --workers 2");
    weir.runCommand("submit " + COUNTING_JOB + " --cluster cluster");
    waitForProgress(output);
    weir.tryCommand("submit " + COUNTING_JOB + " --cluster cluster --label second")
        .assertFailure(3, "already running");
    weir.tryCommand("stop absent --cluster cluster").assertFailure(4, "absent");

    long savepoint =
        weir.readJson("savepoint counting --cluster cluster").get("savepoint").asLong();
    assertThat(weir.runCommand("checkpoints counting --cluster cluster"))
        .endsWith("[" + savepoint + "]");
    weir.runCommand("savepoint counting --cluster cluster --delete " + savepoint);
    JsonNode rescaled = weir.readJson("rescale counting --cluster cluster --parallelism 5");
    assertThat(rescaled.at("/settings/parallelism").asInt()).isEqualTo(5);
    assertThat(rescaled.get("savepoints")).isEmpty();
    weir.runCommand("drain worker-1 --cluster cluster");
    assertThat(readStatus().findValues("task_count"))
        .extracting(JsonNode::asInt)
        .containsExactly(0, 5);

    weir.runCommand("cancel counting --cluster cluster");
    weir.tryCommand("resume counting --cluster cluster --label second").assertFailure(3, "label");
    weir.tryCommand("resume counting --cluster cluster --drop-saved counter")
        .assertFailure(3, "still has");
    weir.runCommand("resume counting --cluster cluster");
    waitForProgress(output);
    savepoint = weir.readJson("stop counting --cluster cluster").get("savepoint").asLong();
    long stopOffset = readPublishedOffset(output);
    JsonNode state =
        weir.readJson(
            "state get counting --cluster cluster --function counter --key 0 --from 1970-01-01T00:01:30Z --to 1970-01-01T01:00:00Z");
    assertThat(state.at("/states/first").findValuesAsText("value")).containsExactly("10", "20");
    assertThat(state.at("/states/count").asLong())
        .isEqualTo(Math.ceilDiv(stopOffset, CountingJob.KEY_COUNT));

    weir.runCommand("resume counting --cluster cluster --label second");
    weir.runCommand(
        "submit counting --jar counting.jar --cluster cluster --name copy --output copy --checkpoint-interval 200ms --from-savepoint counting:"
            + savepoint);
    waitForProgress(output);
    Weir.waitUntil(
        () -> readPublishedOffset(directory.resolve("copy")), offset -> offset > stopOffset);
    verifyOutput(directory.resolve("copy"), stopOffset);
    assertThat(verifyOutput(output, 0))
        .allMatch(
            row ->
                row.get("label")
                    .asText()
                    .equals(row.get("number").asLong() < stopOffset ? "first" : "second"));

    weir.tryCommand("delete copy --cluster cluster").assertFailure(3, "has not ended");
    String copyId = weir.readJson("cancel copy --cluster cluster").get("id").asText();
    weir.runCommand("delete copy --cluster cluster");
    weir.tryCommand("delete copy --cluster cluster").assertFailure(4, "copy");
    try (Stream<Path> paths = Files.walk(directory.resolve("cluster/snapshots/jobs/" + copyId))) {
      // A worker whose attempt has ended may still complete an upload.
      assertThat(paths.filter(Files::isRegularFile).map(Path::toString))
          .noneMatch(path -> path.contains("/definitions/"));
    }
  }

  @Test
  void survivesFailoverAndRestart() throws Exception {
    weir.runCommand(
        "cluster start --directory cluster --workers 2 --coordinators 2 --fault-trigger fault");
    weir.runCommand("submit " + COUNTING_JOB + " --cluster cluster");
    waitForProgress(output);
    JsonNode status = readStatus();
    assertThat(status.at("/jobs/0/state").asText()).isEqualTo("running");
    assertThat(status.at("/jobs/0/latest_checkpoint").asLong()).isPositive();
    assertThat(status.get("coordinators")).hasSize(2);

    JsonNode pausedLeader = findLeader(status);
    triggerFault(pausedLeader.get("name").asText(), "CHECKPOINT_SAVED pause");
    weir.runCommand("savepoint counting --cluster cluster");
    assertThat(findLeader(readStatus()).get("pid")).isNotEqualTo(pausedLeader.get("pid"));
    ProcessHandle.of(pausedLeader.get("pid").asLong()).orElseThrow().destroyForcibly();
    triggerFault("worker-2", "SNAPSHOTS_UPLOADED kill");
    waitForProgress(output);

    weir.tryCommand("cluster start --directory cluster --snapshots other")
        .assertFailure(3, "keeps its snapshots in");
    weir.runCommand("cluster start --directory cluster");
    JsonNode repaired = readStatus();
    assertThat(repaired.get("coordinators")).hasSize(2);
    assertThat(repaired.at("/workers/0/pid")).isEqualTo(status.at("/workers/0/pid"));
    assertThat(repaired.at("/workers/1/pid").asLong())
        .isPositive()
        .isNotEqualTo(status.at("/workers/1/pid").asLong());

    assertThat(weir.runCommand("cluster stop --directory cluster"))
        .isEqualTo("Stopped 5 processes.");
    weir.tryCommand("status --cluster cluster").assertFailure(5, "No cluster runs");
    weir.runCommand("cluster start --directory cluster --coordinators 1");
    waitForProgress(output);

    long epoch = readStatus().at("/jobs/0/epoch").asLong();
    weir.tryCommand("upgrade counting --cluster cluster --output other")
        .assertFailure(3, "behind the state");
    assertThat(readStatus().at("/jobs/0/epoch").asLong()).isEqualTo(epoch);
    weir.runCommand("upgrade counting --cluster cluster --label second");

    waitForProgress(output);
    ProcessHandle worker =
        ProcessHandle.of(readStatus().at("/workers/0/pid").asLong()).orElseThrow();
    worker.destroy();
    Weir.waitUntil(() -> readStatus().get("workers").size(), count -> count == 1);
    waitForProgress(output);
    assertThat(readStatus().at("/jobs/0/recoveries").valueStream())
        .anyMatch(recovery -> recovery.get("cause").asText().equals("Worker worker-1 shuts down"));
    assertThat(verifyOutput(output, 0).stream().map(row -> row.get("label").asText()).distinct())
        .containsExactlyInAnyOrder("first", "second");
  }

  private void triggerFault(String processName, String fault) throws Exception {
    Path file = Files.writeString(directory.resolve("fault." + processName), fault);
    Weir.waitUntil(() -> Files.exists(file), exists -> !exists);
  }

  private JsonNode readStatus() throws Exception {
    return weir.readJson("status --cluster cluster");
  }

  private static JsonNode findLeader(JsonNode status) {
    return status
        .get("coordinators")
        .valueStream()
        .filter(node -> node.get("leader").asBoolean())
        .findFirst()
        .orElseThrow();
  }
}
