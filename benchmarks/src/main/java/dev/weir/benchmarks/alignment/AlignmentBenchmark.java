package dev.weir.benchmarks.alignment;

import dev.weir.api.Durations;
import dev.weir.benchmarks.alignment.job.CounterJob;
import dev.weir.cli.http.ApiClient;
import dev.weir.cli.http.ApiJson;
import dev.weir.runtime.control.JobState;
import dev.weir.runtime.control.JobStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.apache.commons.io.file.PathUtils;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The entry point of {@code bin/benchmark alignment}. */
@Command(
    name = "bin/benchmark alignment",
    mixinStandardHelpOptions = true,
    description =
        "Run a job under skew or overload, verify all of its output, and print the checkpoint phases, intake and memory as one JSON line.")
public final class AlignmentBenchmark implements Callable<Integer> {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);
  private static final Duration LINK_DELAY = Duration.ofMillis(200);
  private static final int LINK_CAP_DIVISOR = 10;

  @Parameters(paramLabel = "CASE", description = "One of: ${COMPLETION-CANDIDATES}.")
  AlignmentCase alignmentCase = AlignmentCase.IDLE;

  @Option(names = "--duration", description = "Default: 76s to 10m, depending on the case.")
  @Nullable Duration duration;

  @Option(names = "--directory", description = "The parent of the run's temporary directory.")
  Path parentDirectory = Path.of(System.getProperty("java.io.tmpdir"));

  public static void main(String[] arguments) {
    System.exit(
        new CommandLine(new AlignmentBenchmark())
            .registerConverter(Duration.class, Durations::parseDuration)
            .execute(arguments));
  }

  /** A run that fails keeps its directory, which holds the logs. */
  @Override
  public Integer call() throws IOException, InterruptedException {
    Path directory = Files.createTempDirectory(parentDirectory, "weir-" + alignmentCase);
    Path outputDirectory = directory.resolve("output");
    System.out.println("Running in " + directory);
    Load load = alignmentCase.createLoad();
    AlignmentCase.Layout layout = alignmentCase.getLayout();
    Duration interval = alignmentCase.getCheckpointInterval();
    List<String> flags = new ArrayList<>(load.createJobFlags());
    flags.add("--output=" + outputDirectory);
    flags.add("--parallelism=" + layout.parallelism());
    flags.add("--checkpoint-interval=" + Durations.formatDuration(interval));
    boolean isProxied =
        alignmentCase == AlignmentCase.CAPPED_LINK || alignmentCase == AlignmentCase.DELAYED_LINK;

    Map<String, Object> figures = new LinkedHashMap<>(Map.of("case", alignmentCase.toString()));
    try (LinkProxy proxy = new LinkProxy();
        BenchmarkCluster cluster = new BenchmarkCluster(directory.resolve("cluster"))) {
      cluster.startProcesses(layout, isProxied ? proxy : null);
      try (ApiClient client = cluster.connectClient()) {
        while (client.getStatus().workers().size() < layout.workerCount()) {
          cluster.checkProcesses();
          Thread.sleep(POLL_INTERVAL);
        }
        cluster.submitJob(load.getJobName(), flags);
        figures.putAll(
            observeJob(cluster, client, load.getJobName(), proxy).summarizeRun(interval));
      }
    }
    figures.putAll(load.verifyOutput(outputDirectory));
    PathUtils.deleteDirectory(directory);
    System.out.println(ApiJson.formatJson(figures));
    return 0;
  }

  private Timeline observeJob(
      BenchmarkCluster cluster, ApiClient client, String jobName, LinkProxy proxy)
      throws IOException, InterruptedException {
    while (getActiveJob(client, jobName).state() != JobState.RUNNING) Thread.sleep(POLL_INTERVAL);
    Timeline timeline = new Timeline();
    long durationNanos =
        Objects.requireNonNullElse(duration, alignmentCase.getDuration()).toNanos();
    long startNanos = System.nanoTime();
    boolean isDisturbed = false;
    long periodNanos = durationNanos / Timeline.SERIES_LENGTH;
    long collectionNanos = periodNanos / 2;
    for (long nanos = 0; nanos < durationNanos; nanos = System.nanoTime() - startNanos) {
      if (!isDisturbed && nanos > CounterJob.ONSET.toNanos()) {
        isDisturbed = true;
        disturbLink(proxy, nanos / 1e9);
      }
      if (alignmentCase.measuresLiveHeap() && nanos > collectionNanos) {
        collectionNanos += periodNanos;
        cluster.requestFullCollections();
      }
      cluster.checkProcesses();
      timeline.addSample(getActiveJob(client, jobName), cluster.measureWorkers());
      Thread.sleep(POLL_INTERVAL);
    }
    return timeline;
  }

  private void disturbLink(LinkProxy proxy, double elapsedSeconds) {
    if (alignmentCase == AlignmentCase.DELAYED_LINK) proxy.setDelay(LINK_DELAY);
    if (alignmentCase != AlignmentCase.CAPPED_LINK) return;
    double demand = proxy.getForwardedByteCount() / 2.0 / elapsedSeconds;
    System.out.printf("Capping the link; each direction carried %.0f bytes/s%n", demand);
    proxy.limitRate(demand / LINK_CAP_DIVISOR);
  }

  private static JobStatus getActiveJob(ApiClient client, String jobName) throws IOException {
    JobStatus job = client.getJob(jobName);
    if (!job.state().isActive())
      throw new IOException("The job is %s: %s".formatted(job.state(), job.message()));
    return job;
  }
}
