package dev.weir.cli.run;

import dev.weir.cli.cluster.ClusterDirectory;
import dev.weir.cli.job.JobOptions;
import dev.weir.cli.job.JobWatcher;
import dev.weir.cli.node.FaultTrigger;
import dev.weir.cli.node.TemporaryDirectory;
import dev.weir.cli.node.WorkerOptions;
import dev.weir.runtime.control.ClusterControl;
import dev.weir.runtime.control.JobDefinition;
import dev.weir.runtime.control.JobSettings;
import dev.weir.runtime.control.JobStatus;
import dev.weir.runtime.control.JobSubmission;
import java.io.IOException;
import java.io.Writer;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.apache.commons.io.file.PathUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the built-in job on synthetic input in a private engine, so that the JIT has compiled a
 * worker's code before its first tasks. It uses no server of the cluster. See
 * journal/worker-warm-up.md.
 */
public final class WarmUpJob {
  private static final Logger LOG = LoggerFactory.getLogger(WarmUpJob.class);
  private static final String JOB_NAME = "warm-up";
  private static final int METER_COUNT = 10_000;
  private static final int ROUND_COUNT = 30;
  private static final int IRREGULAR_RATIO = 100;

  /** The last reading of a minute, so that a window's mask has its highest bit. */
  private static final long START_MILLIS = 1_800_000_045_000L;

  private static final long ROUND_MILLIS = 60_000;
  private static final JobSettings SETTINGS =
      new JobSettings(/* parallelism= */ 2, /* checkpointIntervalMillis= */ 100, 1, Map.of());
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);
  private static final Duration COMPILER_POLL_INTERVAL = Duration.ofMillis(400);

  private final long startNanos = System.nanoTime();

  private WarmUpJob() {}

  /** Replaces and then deletes {@code directory}. A failure is only logged, since it costs time. */
  public static void runJob(Path directory, WorkerOptions resources) throws InterruptedException {
    LOG.info("Warming up with the private job {}", JOB_NAME);
    WarmUpJob job = new WarmUpJob();
    try (TemporaryDirectory _ = new TemporaryDirectory(directory)) {
      if (Files.exists(directory)) PathUtils.deleteDirectory(directory);
      ClassPreloader.loadClasses();
      String result = job.runEngine(Files.createDirectories(directory), resources);
      job.waitForCompiler();
      LOG.info("Warmed up in {} ms. {}", job.getElapsedTime().toMillis(), result);
    } catch (IOException
        | ExecutionException
        | TimeoutException
        | ClassNotFoundException
        | LinkageError
        | RuntimeException exception) {
      LOG.warn("The warm-up failed, so the worker starts without it: {}", exception.toString());
    }
  }

  private String runEngine(Path directory, WorkerOptions resources)
      throws IOException, InterruptedException, ExecutionException, TimeoutException {
    writeReadings(directory.resolve("input.csv"));
    JobDefinition definition =
        new JobOptions()
            .captureDefinition(
                "meter",
                null,
                _ -> new byte[0],
                Map.of("input", "input.csv", "output", "output"),
                directory.toAbsolutePath());
    LocalEngine engine =
        new LocalEngine(
            new ClusterDirectory(directory.resolve("state")),
            resources.getCoreCount(),
            null,
            FaultTrigger.createObserver(null),
            (_, _) -> {});
    try {
      var _ = engine.waitUntilLeader();
      engine.startWorker(resources);
      engine
          .getControl()
          .submitJob(new JobSubmission(JOB_NAME, definition, SETTINGS, false, null))
          .get(TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
      return waitUntilFinished(engine.getControl());
    } finally {
      engine.releaseResources();
    }
  }

  private String waitUntilFinished(ClusterControl control)
      throws InterruptedException, TimeoutException {
    while (getElapsedTime().compareTo(TIMEOUT) < 0) {
      JobStatus job = JobWatcher.getJob(control.getStatus().join(), JOB_NAME);
      if (!job.state().isActive()) return JobWatcher.checkFinished(job, "of the warm-up");
      Thread.sleep(POLL_INTERVAL);
    }
    throw new TimeoutException("The job did not finish in " + TIMEOUT.toSeconds() + " s");
  }

  /**
   * The energies vary, and some readings are missing, repeated or late. A branch that only the real
   * job takes would make the JIT discard the code, most often in the first close of its windows.
   */
  private static void writeReadings(Path file) throws IOException {
    SplittableRandom random = new SplittableRandom(1);
    try (Writer writer = Files.newBufferedWriter(file)) {
      writer.write("meter_id,feeder_id,timestamp,received_at,energy_milliwh\n");
      for (int round = 0; round < ROUND_COUNT; round++) {
        long millis = START_MILLIS + round * ROUND_MILLIS;
        for (int meter = 1; meter <= METER_COUNT; meter++) {
          int delayRounds = random.nextInt(IRREGULAR_RATIO) == 0 ? random.nextInt(ROUND_COUNT) : 0;
          long timestamp = millis - delayRounds * ROUND_MILLIS;
          int energy = random.nextInt(-1 << 14, 1 << 16) >> random.nextInt(8);
          writer.write(
              meter
                  + ","
                  + (1 + meter / 100)
                  + ","
                  + timestamp
                  + ","
                  + millis
                  + ","
                  + energy
                  + "\n");
        }
      }
    }
  }

  /** Queued compilations would take CPU time from the first tasks. */
  private void waitForCompiler() throws InterruptedException {
    long previousMillis = Long.MIN_VALUE;
    while (getElapsedTime().compareTo(TIMEOUT) < 0) {
      long millis = ManagementFactory.getCompilationMXBean().getTotalCompilationTime();
      if (millis < previousMillis + COMPILER_POLL_INTERVAL.toMillis() / 20) return;
      previousMillis = millis;
      Thread.sleep(COMPILER_POLL_INTERVAL);
    }
  }

  private Duration getElapsedTime() {
    return Duration.ofNanos(System.nanoTime() - startNanos);
  }
}
