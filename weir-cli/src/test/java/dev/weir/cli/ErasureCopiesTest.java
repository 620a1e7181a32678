package dev.weir.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.weir.cli.testing.ProcessTest;
import dev.weir.cli.testing.Weir;
import org.junit.jupiter.api.Test;

/** An erasure names the backups of any name, and the jobs that were restored or imported. */
class ErasureCopiesTest extends ProcessTest {
  private static final String ERASURE =
      "state erase counting --cluster cluster --function counter --key 1 --allow-earlier-input";

  @Test
  void listsANamedBackupAndTheJobsFromCopies() throws Exception {
    weir.runCommand("cluster start --directory cluster --workers 1");
    weir.runCommand("submit " + COUNTING_JOB + " --cluster cluster");
    waitForCheckpoint(1);
    weir.runCommand("backup counting --cluster cluster --to cluster/snapshots --name monthly");
    weir.runCommand("restore monthly --cluster cluster --name copy --output copy");
    weir.runCommand("state export counting --cluster cluster --output export");
    String job = "counting --jar counting.jar --output imported";
    weir.runCommand(
        "state import " + job + " --snapshots cluster/snapshots --name edited --export export");
    weir.runCommand("submit " + job + " --cluster cluster --name imported --from-import edited");

    assertThat(weir.readJson(ERASURE).get("warnings")).hasSize(1);
    JsonNode result = weir.readJson(ERASURE + " --backups cluster/snapshots");
    assertThat(result.get("backups").findValuesAsText("name")).containsExactly("monthly");
    assertThat(result.get("sharing_jobs").toString()).isEqualTo("[\"copy\",\"imported\"]");
  }

  @Test
  void listsTheLaterBackupsOfARestoredJobsOriginal() throws Exception {
    weir.runCommand("cluster start --directory cluster --workers 1");
    weir.runCommand("submit " + COUNTING_JOB + " --cluster cluster");
    String backup = "backup counting --cluster cluster --to cluster/snapshots";
    waitForCheckpoint(1);
    long first = weir.readJson(backup).get("checkpoint").asLong();
    waitForCheckpoint(first + 25);
    long last = weir.readJson(backup).get("checkpoint").asLong();
    weir.runCommand("cancel counting --cluster cluster");
    weir.runCommand("delete counting --cluster cluster");
    weir.runCommand(
        "restore counting --cluster cluster --name copy --output copy --checkpoint-interval 1h --checkpoint "
            + first);

    String erasure = ERASURE.replace("counting", "copy");
    assertThat(weir.readJson(erasure).get("warnings").toString()).contains("restored from");
    JsonNode result = weir.readJson(erasure + " --backups cluster/snapshots");
    assertThat(result.get("backups").findValuesAsText("checkpoint"))
        .containsExactly("" + first, "" + last);
  }

  private void waitForCheckpoint(long minCheckpoint) throws Exception {
    Weir.waitUntil(
        () -> weir.readJson("status --cluster cluster").at("/jobs/0/published_checkpoint").asLong(),
        checkpoint -> checkpoint >= minCheckpoint);
  }
}
