package dev.weir.cli;

import static dev.weir.cli.testing.CountingJobFiles.verifyOutput;
import static dev.weir.cli.testing.CountingJobFiles.waitForProgress;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.weir.cli.testing.ProcessTest;
import dev.weir.cli.testing.Weir;
import dev.weir.runtime.checkpoint.CheckpointManifest;
import dev.weir.runtime.checkpoint.StagedPart;
import dev.weir.servers.ZooKeeperEnsemble;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Directories with saved state that are copied, absent or damaged. */
class SnapshotDirectoryTest extends ProcessTest {
  private static final String RUN = "run " + COUNTING_JOB + " --directory state --http-port 0";

  @Test
  void copyOfClusterDirectoryUsesItsOwnSnapshots() throws Exception {
    try {
      weir.runCommand("cluster start --directory original --workers 1");
      weir.runCommand("submit " + COUNTING_JOB + " --cluster original");
      waitForProgress(output);
    } finally {
      weir.runCommand("cluster stop --directory original");
    }
    copyDirectory("original", "cluster");
    List<Path> originalFiles = listFiles("original/snapshots");

    weir.runCommand("cluster start --directory cluster");
    waitForProgress(output);
    weir.runCommand("stop counting --cluster cluster");
    weir.runCommand("state inspect counting --cluster cluster");
    assertThat(listFiles("original/snapshots")).isEqualTo(originalFiles);
    verifyOutput(output, 0);
  }

  @Test
  void copyWithVersionOneSettingsKeepsCheckpointsThatItSavedInTheOriginalStore() throws Exception {
    try {
      weir.runCommand("cluster start --directory original --workers 1");
      weir.runCommand("submit " + COUNTING_JOB + " --cluster original");
      waitForProgress(output);
      weir.runCommand("stop counting --cluster original");
      copyDirectory("original/snapshots", "stale");
      weir.runCommand("resume counting --cluster original");
      waitForProgress(output);
    } finally {
      weir.runCommand("cluster stop --directory original");
    }
    // The copy has the latest metadata, and the store as it was before the resume.
    downgradeSettings("original");
    copyDirectory("original", "cluster");
    Files.move(directory.resolve("cluster/snapshots"), directory.resolve("removed"));
    Files.move(directory.resolve("stale"), directory.resolve("cluster/snapshots"));
    List<Path> originalFiles = listFiles("original/snapshots");

    Files.move(directory.resolve("original"), directory.resolve("unmounted"));
    weir.tryCommand("cluster start --directory cluster").assertFailure(3, "lacks the checkpoint");
    Files.move(directory.resolve("unmounted"), directory.resolve("original"));

    weir.runCommand("cluster start --directory cluster");
    waitForProgress(output);
    weir.runCommand("stop counting --cluster cluster");
    assertThat(listFiles("original/snapshots")).isEqualTo(originalFiles);
    verifyOutput(output, 0);
  }

  @Test
  void movedClusterWithVersionOneSettingsIgnoresAnEmptyStoreAtItsFormerPath() throws Exception {
    weir.runCommand("cluster start --directory original --workers 1");
    weir.runCommand("cluster stop --directory original");
    downgradeSettings("original");
    Files.move(directory.resolve("original"), directory.resolve("cluster"));
    // The release that wrote version 1 created this directory in a failed start.
    Files.createDirectories(directory.resolve("original/snapshots/.temporary"));

    weir.runCommand("cluster start --directory cluster");
  }

  @Test
  void externalZooKeeperFollowsMovedStoreButNoCopy() throws Exception {
    try (ZooKeeperEnsemble ensemble = ZooKeeperEnsemble.start(directory.resolve("ensemble"), 1)) {
      try {
        weir.runCommand(
            "cluster start --directory original --workers 1 --zookeeper "
                + ensemble.getConnectString());
        weir.runCommand("cluster stop --directory original");
        copyDirectory("original", "outdated");
        weir.runCommand("cluster start --directory original");
        weir.runCommand("submit " + COUNTING_JOB + " --cluster original");
        waitForProgress(output);
      } finally {
        weir.runCommand("cluster stop --directory original");
      }
      Files.move(directory.resolve("original"), directory.resolve("cluster"));
      weir.tryCommand("cluster start --directory outdated").assertFailure(3, "outdated copy");

      Path otherMarkers = Files.createDirectories(directory.resolve("original/snapshots/clusters"));
      Files.createFile(otherMarkers.resolve("other-cluster"));
      weir.runCommand("cluster start --directory cluster");
      waitForProgress(output);
      weir.runCommand("stop counting --cluster cluster");
      weir.runCommand("cluster stop --directory cluster");
      verifyOutput(output, 0);

      copyDirectory("cluster", "copy");
      Files.move(directory.resolve("cluster"), directory.resolve("moved"));
      weir.runCommand("cluster start --directory moved");
      weir.runCommand("cluster stop --directory moved");
      weir.tryCommand("cluster start --directory copy").assertFailure(3, "moved/snapshots");
    }
  }

  @Test
  void movesStoreOfAnotherNameWithItsDirectory() throws Exception {
    weir.runCommand("cluster start --directory original --workers 1 --snapshots original/store");
    weir.runCommand("cluster stop --directory original");
    Files.move(directory.resolve("original"), directory.resolve("cluster"));

    assertThat(weir.runCommand("cluster start --directory cluster")).contains("ready");
  }

  private void downgradeSettings(String name) throws IOException {
    Path file = directory.resolve(name).resolve("cluster.json");
    ObjectNode settings = (ObjectNode) Weir.JSON.readTree(file.toFile());
    Files.writeString(file, settings.put("version", 1).without("directory").toString());
  }

  @Test
  void refusesCopyThatSharesTheStoreAndNeverRecreatesAnAbsentStore() throws Exception {
    weir.runCommand("cluster start --directory original --workers 1 --snapshots store");
    weir.runCommand("cluster stop --directory original");
    copyDirectory("original", "cluster");
    weir.tryCommand("cluster start --directory cluster").assertFailure(3, "is a copy of");

    Files.delete(directory.resolve("cluster/zookeeper/identity"));
    weir.tryCommand("cluster start --directory cluster").assertFailure(3, "move it away");

    Files.move(directory.resolve("original"), directory.resolve("removed"));
    weir.runCommand("cluster start --directory cluster");
    Files.move(directory.resolve("store"), directory.resolve("unmounted"));
    String zookeeper =
        Weir.JSON
            .readTree(directory.resolve("cluster/cluster.json").toFile())
            .get("zookeeper")
            .asText();
    Weir.Outcome refusal =
        weir.tryCommand(
            "worker --snapshots store --credentials cluster/credentials --port 0 --directory local"
                + " --startup-timeout 3s --zookeeper "
                + zookeeper);
    assertThat(refusal.exitCode()).as(refusal.error()).isEqualTo(5);
    assertThat(directory.resolve("store")).doesNotExist();
  }

  @Test
  void refusesCopyAtThePathOfAnUnreachableOriginal() throws Exception {
    weir.runCommand("cluster start --directory cluster --workers 1 --snapshots store");
    weir.runCommand("cluster stop --directory cluster");
    Files.move(directory.resolve("cluster"), directory.resolve("original"));
    copyDirectory("original", "cluster");
    weir.tryCommand("cluster start --directory cluster")
        .assertFailure(3, "is a copy of", "zookeeper/identity");

    Files.move(directory.resolve("cluster"), directory.resolve("copy"));
    try {
      weir.runCommand("cluster start --directory original");
    } finally {
      weir.runCommand("cluster stop --directory original");
    }
  }

  @Test
  void resumesRunBesideASecondJobAndNeverRecreatesItsSnapshots() throws Exception {
    Weir.Command first = weir.startCommand(RUN);
    waitForProgress(output);
    weir.runCommand("submit counting --jar counting.jar --cluster state --name a --output trial");
    first.process().destroy();
    first.waitForExit();

    Path snapshots = directory.resolve("state/snapshots");
    Files.move(snapshots, directory.resolve("unmounted"));
    weir.tryCommand(RUN).assertFailure(1, "snapshot directory");
    assertThat(snapshots).doesNotExist();
    Files.move(directory.resolve("unmounted"), snapshots);

    weir.startCommand(RUN);
    waitForProgress(output);
    verifyOutput(output, 0);
  }

  @Test
  void inspectFindsDamagedOutputOfAnUnpublishedCheckpoint() throws Exception {
    Weir.Command run = weir.startCommand(RUN + " --fault-trigger fault");
    waitForProgress(output);
    Files.writeString(directory.resolve("fault"), "CHECKPOINT_SAVED kill");
    run.waitForExit();
    weir.runCommand("state inspect counting --directory state");

    Path manifestFile =
        listFiles("state/snapshots").stream()
            .filter(file -> file.getFileName().toString().contains("-manifest"))
            .toList()
            .getLast();
    StagedPart part =
        CheckpointManifest.FORMAT
            .decodeDocument("", Files.readAllBytes(manifestFile))
            .output()
            .getFirst();
    Path file = manifestFile.getParent().resolveSibling(part.object());
    byte[] bytes = Files.readAllBytes(file);
    bytes[part.offset() + part.length() / 2] ^= 1;
    Files.write(file, bytes);

    weir.tryCommand("state inspect counting --directory state")
        .assertFailure(1, part.object(), "damaged");
  }

  private List<Path> listFiles(String name) throws IOException {
    try (Stream<Path> files = Files.walk(directory.resolve(name))) {
      return files.sorted().toList();
    }
  }

  private void copyDirectory(String source, String target) throws IOException {
    for (Path file : listFiles(source)) {
      Files.copy(
          file,
          directory.resolve(target).resolve(directory.resolve(source).relativize(file)),
          StandardCopyOption.COPY_ATTRIBUTES,
          LinkOption.NOFOLLOW_LINKS);
    }
  }
}
