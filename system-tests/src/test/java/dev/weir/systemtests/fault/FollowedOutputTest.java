package dev.weir.systemtests.fault;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.weir.cli.chaos.OutputKind;
import dev.weir.cli.chaos.cluster.ChaosCluster.Role;
import dev.weir.examples.SettlementJob;
import dev.weir.examples.SettlementJob.Settlement;
import dev.weir.systemtests.fault.FaultTestCluster.MeterJob;
import dev.weir.tools.io.OutputReader;
import dev.weir.tools.io.RowStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** One job follows the Kafka output of another. */
class FollowedOutputTest extends FaultTest {
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final long PERIOD_MILLIS = Duration.ofMinutes(30).toMillis();

  @Test
  void reachesTheWatermarkOfTheFollowedJobThroughWorkerLoss() throws Exception {
    MeterJob job = fixture.startMeterJob("followed", OutputKind.KAFKA);
    Path output = cluster.getDirectory().resolve("settlement-output");
    Path jar =
        Path.of(SettlementJob.class.getProtectionDomain().getCodeSource().getLocation().toURI());
    fixture.runClientCommand(
        "submit",
        "settlement",
        "--jar=" + jar,
        "--input=%s.usage?follow=%s"
            .formatted(job.output, job.output.substring(job.output.lastIndexOf('/') + 1)),
        "--output=" + output,
        "--parallelism=2",
        "--checkpoint-interval=300ms");
    for (int index = 0; index < 4; index++) {
      job.generateLoad();
      if (index == 1) cluster.listNodes(Role.WORKER).getFirst().process().wipe();
      job.waitUntilCaughtUp();
    }
    job.stopAndVerify();
    long watermark = job.readCommits().getLast().watermark();
    fixture.waitForJob(
        "settlement", status -> status.watermark() == watermark || !status.state().isActive());
    fixture.getClient().stopJob("settlement");

    assertThat(readRows(output, "late")).isEmpty();
    assertThat(readRows(output, "settlements"))
        .map(
            row ->
                new Settlement(
                    row.get("meter_id").asLong(),
                    row.get("period_start").asLong(),
                    row.get("import_milliwh").asLong()))
        .hasSizeGreaterThan(400)
        .containsExactlyInAnyOrderElementsOf(computeSettlements(job, watermark));
  }

  private static List<Settlement> computeSettlements(MeterJob job, long watermark)
      throws IOException {
    Map<List<Long>, Long> sums = new HashMap<>();
    for (OutputReader.Split split :
        OutputReader.openOutput(job.output, null).listSplits(job.readCommits())) {
      split.scanRows(
          (row, _) -> {
            if (row.getStream() != RowStream.USAGE || row.getValue(2) != 0) return;
            long periodStart = row.getValue(1) - row.getValue(1) % PERIOD_MILLIS;
            if (periodStart + PERIOD_MILLIS <= watermark)
              sums.merge(List.of(row.getValue(0), periodStart), row.getValue(3), Long::sum);
          });
    }
    return sums.entrySet().stream()
        .map(sum -> new Settlement(sum.getKey().getFirst(), sum.getKey().getLast(), sum.getValue()))
        .toList();
  }

  private static List<JsonNode> readRows(Path output, String stream) throws IOException {
    List<JsonNode> rows = new ArrayList<>();
    try (Stream<Path> files = Files.walk(output)) {
      for (Path file :
          files
              .filter(
                  path ->
                      output
                          .relativize(path)
                          .toString()
                          .matches("checkpoint-\\d+/" + stream + "/.+"))
              .toList()) {
        for (String line : Files.readAllLines(file)) rows.add(JSON.readTree(line));
      }
    }
    return rows;
  }
}
