package dev.weir.testkit.verification;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.runtime.platform.ProtocolStep;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

final class SimulationTest {
  @Test
  void keepsPromisesInFixedSeeds() {
    // 1,000 seeds of the ledger job, and 83 of the job with tables.
    SeedRunner.Report report = SeedRunner.runSeeds(0, 1083, 5);

    assertThat(report.failures()).as("failed seeds; see scripts/simulate --trace SEED").isEmpty();
    // The seeds prove little unless they reach every step, fault and operation.
    for (ProtocolStep step : ProtocolStep.values()) {
      assertThat(report.eventCounts()).containsKeys("crash at " + step, "pause at " + step);
    }
    assertThat(report.eventCounts())
        .containsKeys(
            "cluster power-off",
            "one-way cut",
            "connection reset",
            "late effect",
            "lost reply",
            "false 404",
            "fenced sink write",
            "metadata version conflict",
            "restart with disk CORRUPT",
            "restart with disk OLD",
            "new partition",
            "completed savepoint",
            "completed stop",
            "completed resume",
            "completed rescale",
            "completed upgrade",
            "completed drain",
            "completed fork",
            "halt at a clock jump",
            "permanent loss",
            "permanent one-way cut",
            "permanent cut from a server",
            "permanent cut of a coordinator",
            "split",
            "frozen server",
            "slow PROCESSOR",
            "slow DISK",
            "slow LINK",
            "lag check through a recovery",
            "large cluster",
            "tables: keyed changes beside records",
            "tables: broadcast changes beside records",
            "tables: completed rescale",
            "spilled-output",
            "spilled-upserts",
            "spilled-batches",
            "spilled-state",
            "lag check");
  }

  @Test
  void keepsPromisesWithSeveralSinks() {
    SeedRunner.Report report = SeedRunner.runSeeds(Scenario.FIRST_SINK_SEED, 90, 5);

    assertThat(report.failures()).as("failed seeds; see scripts/simulate --trace SEED").isEmpty();
    assertThat(report.eventCounts())
        .containsKeys(
            "sink outage",
            "combined publication",
            "backlog in a manifest",
            "fenced sink write",
            "spilled-combined",
            "lag check");
  }

  @Test
  void reproducesSeedExactly() {
    long[] hashes = computeTraceHashes();

    assertThat(hashes).doesNotHaveDuplicates();
    assertThat(computeTraceHashes()).isEqualTo(hashes);
  }

  private static long[] computeTraceHashes() {
    return LongStream.range(0, 50)
        .parallel()
        .map(seed -> Scenario.runSeed(seed, false).getHash())
        .toArray();
  }
}
