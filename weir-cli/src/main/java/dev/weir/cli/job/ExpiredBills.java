package dev.weir.cli.job;

import dev.weir.meter.MeterJob;
import dev.weir.runtime.control.JobStatus;
import java.io.PrintStream;
import java.time.Duration;
import java.util.Map;
import java.util.function.Supplier;

/** Tells the user of a command which bills a job cannot publish from its saved state. */
public final class ExpiredBills {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);
  private static final int MAX_POLL_COUNT = 200;

  private ExpiredBills() {}

  /** Waits briefly, because the leader reads a job's manifest after it has accepted the job. */
  public static void printNotice(Supplier<JobStatus> statusSupplier, PrintStream output)
      throws InterruptedException {
    for (int count = 0; count < MAX_POLL_COUNT; count++) {
      Map<String, Long> expiredStates = statusSupplier.get().expiredStates();
      if (expiredStates != null) {
        MeterJob.describeExpiredBills(expiredStates).ifPresent(output::println);
        return;
      }
      Thread.sleep(POLL_INTERVAL);
    }
    output.println(
        "The leader has not read the job's saved state yet. Before you discard an earlier output, check that expired_states is empty in weir status --json.");
  }
}
