package dev.weir.cli.state;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.weir.cli.cluster.ClusterDirectory;
import dev.weir.cli.http.ApiClient;
import dev.weir.cli.testing.AccountsJob;
import dev.weir.cli.testing.CountingJobFiles;
import dev.weir.cli.testing.OutputRows;
import dev.weir.cli.testing.ProcessTest;
import dev.weir.cli.testing.Weir;
import dev.weir.runtime.checkpoint.CheckpointManifest;
import dev.weir.runtime.checkpoint.JobShape;
import dev.weir.runtime.storage.ObjectStores;
import dev.weir.state.storage.ObjectInfo;
import dev.weir.state.storage.ObjectStore;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;

class StateExportTest extends ProcessTest {
  private static final String HEADER = "account,time,channel,amount";

  @Test
  void continuesMeterJobFromItsExport() throws Exception {
    String input =
        " --input generate://?meters=300&rounds=200&step=45s&partitions=2&start=2021-01-31T23:00:00Z --feeder-limit-w 1000";
    weir.runCommand("cluster start --directory cluster --workers 1 --coordinators 1");
    weir.runCommand(
        "submit meter --cluster cluster --parallelism 3 --checkpoint-interval 200ms --output output"
            + input);
    Weir.waitUntil(
        () -> getJob(0).path("consumed_offset_count").asLong(), count -> count == 60_000);

    // One of two shards, _owner and _savepoint are what an export leaves that is killed in its
    // middle.
    String ownerId = UUID.randomUUID().toString();
    long savepoint = createOwnedSavepoint(ownerId);
    String export = "state export meter --cluster cluster --output first";
    weir.runCommand(export + " --shard 0 --shards 2 --savepoint " + savepoint);
    weir.tryCommand(
            "state import meter --snapshots store --name a --export first --output o" + input)
        .assertFailure(3, "no complete export");
    Files.writeString(directory.resolve("first/_savepoint"), Long.toString(savepoint));
    Files.writeString(directory.resolve("first/_owner"), ownerId);
    assertThat(weir.runCommand(export)).contains("Exported checkpoint " + savepoint);
    weir.tryCommand(export).assertFailure(3, "holds an earlier export");
    assertThat(getJob(0).path("savepoints")).isEmpty();

    String flags = input + " --output second-output";
    weir.runCommand(
        "state import meter --snapshots cluster/snapshots --name copy --export first --parallelism 2"
            + flags);
    String submission =
        "submit meter --cluster cluster --name second --from-import copy --parallelism 5 --checkpoint-interval 200ms";
    weir.runCommand(submission + flags);
    Weir.waitUntil(() -> getJob(1).path("published_checkpoint").asLong(), number -> number > 1);
    weir.runCommand("state export second --cluster cluster --output second");

    List<String> rows = readExport("first");
    assertThat(readExport("second")).isEqualTo(rows);
    assertThat(readOffsets("second")).isEqualTo(readOffsets("first"));
    assertThat(OutputRows.readRows(directory.resolve("second-output"), "rejected")).isEmpty();
    assertThat(getJob(1).path("savepoints")).isEmpty();
    assertThat(rows).filteredOn(row -> row.contains("\"latest\"")).hasSize(300);
    assertThat(rows).filteredOn(row -> row.contains("\"earlier-periods\"")).hasSize(300);
    assertThat(rows).filteredOn(row -> row.contains("\"closed-windows\"")).hasSize(300 * 9);
    assertThat(String.join("", rows))
        .contains("\"timer\"", "\"minutes\"", "\"raised\"", "\"importMilliwh\"")
        .doesNotContain("base64");
  }

  @Test
  void importsEditedExportAndRefusesDamagedOne() throws Exception {
    CountingJobFiles.writeJar(directory, AccountsJob.class, "job.jar", "AccountsJob");
    List<String> payments = new ArrayList<>(List.of(HEADER, "small,5,CASH,7"));
    LongStream.range(0, 500).forEach(amount -> payments.add("large,6,CARD," + amount));
    Files.write(directory.resolve("payments.csv"), payments);
    Files.write(directory.resolve("owners.csv"), List.of("account,name", "small,A"));
    Files.write(directory.resolve("invalid.csv"), List.of(HEADER, "small"));
    Files.write(directory.resolve("input.csv"), List.of(HEADER, "small,100,CASH,1"));
    String flags = " accounts --jar job.jar --owners owners.csv --parallelism 1 --input ";
    String haltingFlags = flags + "invalid.csv --output halted-output";
    weir.runCommand(
        "state import%s --snapshots state/snapshots --name a --watermark 1970-01-01T00:00:00.050Z --payments payments.csv"
            .formatted(haltingFlags));
    assertThat(
            weir.tryCommand("run" + haltingFlags + " --directory state --from-import a").exitCode())
        .isEqualTo(6);
    weir.runCommand("state export accounts --directory state --output export");

    Path part = directory.resolve("export/accounts/part-0000.jsonl.gz");
    String text = readPart(part);
    String balance = "{\"state\":\"balance\",\"key\":\"small\",\"value\":7}";
    assertThat(text).contains(balance).doesNotContain("owners");
    Path addedPart = Files.writeString(part.resolveSibling("corrections.jsonl"), balance);
    weir.tryCommand(
            "state import%s --snapshots other --name b --export export".formatted(haltingFlags))
        .assertFailure(3, "corrections.jsonl is no part of the export");
    Files.delete(addedPart);
    String importCommand =
        "state import%s --snapshots cluster/snapshots --name b --export export"
            .formatted(haltingFlags);
    weir.runCommand("cluster start --directory cluster --workers 1 --coordinators 1");
    byte[] content = Files.readAllBytes(part);
    Files.write(part, Arrays.copyOf(content, content.length - 1));
    weir.tryCommand(importCommand).assertFailure(1, "part-0000.jsonl.gz is not a complete gzip");
    writePart(part, balance + "\n" + balance.replace("7", "7.5"));
    weir.tryCommand(importCommand).assertFailure(3, "part-0000.jsonl.gz, line 2: ");
    writePart(part, text.replace(balance, balance.replace("7", "70")));
    weir.runCommand(importCommand);
    weir.runCommand(
        "submit%sinput.csv --output output --cluster cluster --from-import b --replace-input --wait"
            .formatted(flags));

    assertThat(OutputRows.readRows(output, "reports", "text"))
        .containsExactlyInAnyOrder(
            "small 71 {CASH=7} [7] 7",
            "large 124750 {CARD=499} %s null".formatted(LongStream.range(0, 500).boxed().toList()));
  }

  /** A job that ran through a change of release has kept the previous release's shape. */
  @Test
  void exportsStateThatAnEarlierManifestDoesNotList() throws Exception {
    weir.runCommand("generate --meters 5 --rounds 4 --partitions 1 --output readings");
    weir.runCommand("run meter --directory state --output output --input readings");
    try (ObjectStore store =
        ObjectStores.openStore(directory.resolve("state/snapshots").toString())) {
      for (ObjectInfo object : store.listObjects("jobs/")) {
        if (!object.name().contains("manifest")) continue;
        CheckpointManifest manifest = CheckpointManifest.FORMAT.readDocument(store, object.name());
        Map<String, JobShape.OperatorShape> shapes = new TreeMap<>(manifest.shape().operators());
        JobShape.OperatorShape meters = shapes.get("meters");
        Map<String, JobShape.StateShape> states = new TreeMap<>(meters.states());
        states.remove("latest");
        shapes.put(
            "meters",
            new JobShape.OperatorShape(meters.keySchema(), states, Map.of(), /* settings= */ null));
        Files.write(
            directory.resolve("state/snapshots").resolve(object.name()),
            CheckpointManifest.FORMAT.encodeDocument(
                new CheckpointManifest(
                    manifest.jobId(),
                    manifest.checkpoint(),
                    manifest.checkpointId(),
                    manifest.shape().withOperators(shapes),
                    manifest.sources(),
                    manifest.operators(),
                    manifest.output(),
                    manifest.replacedSources())));
      }
    }

    weir.runCommand("state export meter --directory state --output export");

    assertThat(readExport("export")).filteredOn(row -> row.contains("\"latest\"")).hasSize(5);
  }

  @Test
  void refusesCheckpointWhosePublicationIsUnknown() throws Exception {
    Files.writeString(directory.resolve("trigger"), "TRANSACTION_COMMITTED kill");
    weir.tryCommand(
        "run meter --input generate://?meters=10&rounds=3 --output output --directory state --checkpoint-interval 100ms --fault-trigger trigger");
    assertThat(CountingJobFiles.listCheckpoints(output)).hasSize(1);

    String export = "state export meter --directory state --output export";
    Weir.Outcome refusal = weir.tryCommand(export);
    refusal.assertFailure(3, "only its output knows");
    String advice = refusal.error().replaceFirst("(?s).*( --savepoint \\d+).*", "$1");
    assertThat(weir.runCommand(export + advice)).contains("Exported checkpoint");
  }

  private long createOwnedSavepoint(String ownerId) throws IOException {
    try (ApiClient client =
        new ClusterDirectory(directory.resolve("cluster")).connectClient(Duration.ofMinutes(1))) {
      return client.createSavepoint("meter", ownerId);
    }
  }

  private JsonNode getJob(int index) throws Exception {
    return weir.readJson("status --cluster cluster").path("jobs").path(index);
  }

  private JsonNode readOffsets(String name) throws IOException {
    return Weir.JSON
        .readTree(directory.resolve(name + "/export.json").toFile())
        .required("offsets");
  }

  private List<String> readExport(String name) throws IOException {
    List<String> rows = new ArrayList<>();
    try (Stream<Path> files = Files.walk(directory.resolve(name))) {
      for (Path file : files.filter(path -> path.toString().endsWith(".gz")).toList())
        readPart(file).lines().forEach(row -> rows.add(file.getParent().getFileName() + row));
    }
    return rows.stream().sorted().toList();
  }

  private static String readPart(Path file) throws IOException {
    try (InputStream input = new GZIPInputStream(Files.newInputStream(file))) {
      return new String(input.readAllBytes(), UTF_8);
    }
  }

  private static void writePart(Path file, String text) throws IOException {
    try (OutputStream output = new GZIPOutputStream(Files.newOutputStream(file))) {
      output.write(text.getBytes(UTF_8));
    }
  }
}
