package dev.weir.cli;

import static dev.weir.cli.testing.CountingJobFiles.waitForProgress;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.weir.cli.testing.CountingJobFiles;
import dev.weir.cli.testing.PackagedMeterJob;
import dev.weir.cli.testing.ProcessTest;
import dev.weir.cli.testing.Weir;
import dev.weir.runtime.storage.DirectoryObjectStore;
import dev.weir.state.storage.ObjectInfo;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReplacedJarTest extends ProcessTest {
  private static final String START_CLUSTER =
      "cluster start --directory cluster --workers 1 --coordinators 1 --worker-cores 2 --worker-memory 1g";

  @Test
  void deletesTheDefinitionsAndJarsThatNoSavepointNeeds() throws Exception {
    weir.runCommand(START_CLUSTER);
    weir.runCommand("submit " + COUNTING_JOB + " --cluster cluster");
    for (int version = 2; version <= 3; version++) {
      waitForProgress(output);
      CountingJobFiles.addLibrary(directory.resolve("counting.jar"), version);
      weir.runCommand("upgrade counting --cluster cluster --jar counting.jar");
    }
    waitForProgress(output);
    waitForProgress(output);
    assertThat(listObjects("/definitions/")).hasSize(3);
    String secondDefinition =
        listObjects("/definitions/").stream()
            .filter(name -> !name.contains("-from-1-"))
            .findFirst()
            .orElseThrow();

    JsonNode savepoints = weir.readJson("status --cluster cluster").findValue("savepoints");
    weir.runCommand("savepoint counting --cluster cluster --delete " + savepoints.get(0));
    assertThat(Weir.waitUntil(() -> listObjects("/definitions/"), names -> names.size() < 3))
        .hasSize(2)
        .contains(secondDefinition)
        .noneMatch(name -> name.contains("-from-1-"));

    weir.runCommand("cluster stop --directory cluster");
    for (String name : listObjects("jars/"))
      Files.move(
          getStore().resolve(name), getStore().resolve(name.replaceFirst("/at-\\d+-", "/at-1-")));
    // A later submission has repaired the definition of the remaining savepoint.
    Path repairedCopy =
        getStore().resolve(secondDefinition.replaceFirst("-from-\\d+-", "-from-999999-"));
    Files.move(getStore().resolve(secondDefinition), repairedCopy);
    Files.writeString(getStore().resolve(secondDefinition), "damaged");
    weir.runCommand(START_CLUSTER);
    assertThat(Weir.waitUntil(() -> listObjects("jars/"), names -> names.size() < 3)).hasSize(2);
    waitForProgress(output);
    assertThat(repairedCopy).exists();
  }

  @Test
  void deletesReplacedDefinitionsBeforeFinishedRunExits() throws Exception {
    Path jar =
        CountingJobFiles.writeJar(
            directory, PackagedMeterJob.class, "packaged.jar", "PackagedMeterJob");
    weir.runCommand("generate --output input --meters 2 --rounds 3 --partitions 1");
    for (int version = 1; version <= 5; version++) {
      CountingJobFiles.addLibrary(jar, version);
      weir.runCommand(
          "run packaged --jar packaged.jar --input input --output output --directory cluster");
      assertThat(listObjects("/definitions/")).hasSizeBetween(1, 2);
    }
    assertThat(weir.runCommand("verify --input input --output output")).startsWith("OK");
  }

  private Path getStore() {
    return directory.resolve("cluster/snapshots");
  }

  private List<String> listObjects(String namePart) throws IOException {
    return new DirectoryObjectStore(getStore())
        .listObjects("").stream()
            .map(ObjectInfo::name)
            .filter(name -> name.contains(namePart))
            .toList();
  }
}
