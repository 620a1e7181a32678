package dev.weir.cli.state;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.weir.cli.testing.CountingJobFiles;
import dev.weir.cli.testing.OutputRows;
import dev.weir.cli.testing.ProcessTest;
import dev.weir.cli.testing.SortingJob;
import dev.weir.cli.testing.SortingJob.Rank;
import dev.weir.cli.testing.Weir;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.Test;

/** Follows ordered states of 5 MB, half of it of one key, through 1 MiB of state memory. */
class OrderedStateProcessTest extends ProcessTest {
  private static final String JOB = " sorting --jar job.jar --checkpoint-interval 200ms";
  private static final long NUMBERS_PER_RUN = 5_000;

  private final Map<Long, NavigableSet<Rank>> ranksByKey = new HashMap<>();

  @Test
  void survivesImportKillsRescalesAndExportUntilItIsErased() throws Exception {
    CountingJobFiles.writeJar(directory, SortingJob.class, "job.jar", "SortingJob");
    importSeeds();
    String run = "run" + JOB + " --rate 5000 --output output --directory state --state-memory 1m";
    runUntilOffset(run + " --parallelism 1 --from-import seeds", 1).destroyForcibly().waitFor();
    runUntilOffset(run + " --parallelism 5", 2).destroyForcibly().waitFor();
    Process process = runUntilOffset(run + " --parallelism 2", 3);
    process.destroy();
    process.waitFor();
    assertThat(OutputRows.readRows(output, "rows", "number", "previous_number").stream().sorted())
        .isEqualTo(computeRows(CountingJobFiles.readPublishedOffset(output)).sorted().toList());

    weir.runCommand("state export sorting --directory state --output export");
    Rank lastRank = getRanks(1).getLast();
    assertThat(readExport("export"))
        .contains(
            "\\\"value\\\":%d,\\\"number\\\":%d".formatted(lastRank.value(), lastRank.number()));
    weir.runCommand("cluster start --directory cluster --workers 1 --coordinators 1");
    weir.runCommand(
        "state import sorting --jar job.jar --output copy --snapshots cluster/snapshots --name copy --export export --unset rate");
    weir.runCommand("submit" + JOB + " --output copy --cluster cluster --from-import copy");
    Weir.waitUntil(
        () -> weir.readJson("status --cluster cluster").at("/jobs/0/published_checkpoint").asLong(),
        checkpoint -> checkpoint > 1);
    weir.runCommand(
        "state erase sorting --cluster cluster --function sorter --key 0 --allow-earlier-input");

    JsonNode entries =
        weir.readJson("state get sorting --cluster cluster --function sorter --key 1")
            .at("/states/entries");
    assertThat(entries.findValues("number").stream().map(JsonNode::asLong).toList())
        .isEqualTo(getRanks(1).stream().map(Rank::number).toList());
    weir.runCommand("state export sorting --cluster cluster --output erased");
    assertThat(readExport("erased").lines().map(line -> line.split(",", 3)[1]).distinct())
        .containsExactlyInAnyOrder("\"key\":1", "\"key\":2", "\"key\":3", "\"key\":4");
  }

  private void importSeeds() throws Exception {
    List<String> lines = new ArrayList<>(List.of("key,number"));
    for (long number = -100; number < -1; number++) {
      lines.add("1," + number);
      getRanks(1).add(Rank.forNumber(number));
    }
    Files.write(directory.resolve("seeds.csv"), lines);
    weir.runCommand(
        "state import sorting --jar job.jar --output output --snapshots state/snapshots --name seeds --seeds seeds.csv");
  }

  private Process runUntilOffset(String arguments, int runCount) throws Exception {
    Weir.Command command = weir.startCommand(arguments);
    Weir.waitUntil(
        () -> CountingJobFiles.readPublishedOffset(output),
        offset -> offset >= runCount * NUMBERS_PER_RUN || !command.process().isAlive());
    assertThat(command.process().isAlive()).as(Files.readString(command.errorFile())).isTrue();
    return command.process();
  }

  private Stream<String> computeRows(long numberCount) {
    Stream.Builder<String> rows = Stream.builder();
    for (long number = 0; number < numberCount; number++) {
      NavigableSet<Rank> ranks = getRanks(SortingJob.getKey(number));
      Rank previous = ranks.floor(Rank.forNumber(number));
      ranks.add(Rank.forNumber(number));
      rows.add(number + "," + (previous == null ? -1 : previous.number()));
      if (SortingJob.removesFirstEntry(number)) ranks.removeFirst();
    }
    return rows.build();
  }

  private NavigableSet<Rank> getRanks(long key) {
    return ranksByKey.computeIfAbsent(key, _ -> new TreeSet<>());
  }

  private String readExport(String name) throws IOException {
    StringBuilder text = new StringBuilder();
    try (Stream<Path> files = Files.list(directory.resolve(name).resolve("sorter"))) {
      for (Path file : files.toList()) {
        try (InputStream input = new GZIPInputStream(Files.newInputStream(file))) {
          text.append(new String(input.readAllBytes(), UTF_8));
        }
      }
    }
    return text.toString();
  }
}
