package dev.weir.benchmarks.meter;

import static dev.weir.benchmarks.meter.FailureBenchmark.JOB_NAME;

import dev.weir.cli.cluster.ClusterDirectory;
import dev.weir.cli.cluster.ClusterSettings;
import dev.weir.cli.http.ApiJson;
import dev.weir.runtime.control.JobStatus.CheckpointStatus;
import dev.weir.runtime.metadata.ZooKeeperMetadataStore;
import dev.weir.runtime.platform.MetadataStore;
import dev.weir.runtime.security.ClusterCredentials;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.stream.LongStream;

/** Measures what a running cluster with embedded stores holds. */
final class ResourceSampler {
  private static final Path JCMD = Path.of(System.getProperty("java.home"), "bin", "jcmd");

  private final EngineCluster cluster;
  private final ClusterDirectory directory;
  private final Path histogramDirectory;

  ResourceSampler(Testbed testbed, EngineCluster cluster) throws IOException {
    this.cluster = cluster;
    directory = new ClusterDirectory(testbed.getEngineDirectory());
    histogramDirectory = Files.createDirectories(testbed.getRunDirectory().resolve("histograms"));
  }

  /** Also writes each process's class histogram to {@code histograms/NAME-<sampleIndex>}. */
  Map<String, Long> takeSample(int sampleIndex) throws IOException, InterruptedException {
    Map<String, Long> sample = new LinkedHashMap<>();
    List<CheckpointStatus> checkpoints =
        cluster.waitUntil(JOB_NAME, job -> !job.checkpoints().isEmpty()).checkpoints();
    sample.put(
        "trigger_to_save_ms",
        computeMedian(
            checkpoints.stream().mapToLong(CheckpointStatus::triggerToSaveMillis).toArray()));
    sample.put(
        "publish_ms",
        computeMedian(checkpoints.stream().mapToLong(CheckpointStatus::publishMillis).toArray()));
    sample.put("state_bytes", checkpoints.getLast().stateByteCount());
    addFiles("store", directory.getSnapshotDirectory(), sample);
    addFiles("disk_cache", directory.getLocalDirectory(""), sample);
    addFiles("zookeeper", directory.getZooKeeperDirectory(), sample);
    sample.put("zookeeper_keys", countMetadataKeys());
    for (Map.Entry<String, ProcessHandle> entry : directory.findProcesses().entrySet()) {
      String name = entry.getKey();
      long pid = entry.getValue().pid();
      Path processDirectory = Path.of("/proc", Long.toString(pid));
      List<String> status = Files.readAllLines(processDirectory.resolve("status"));
      sample.put(name + "_resident_bytes", parseField(status, "VmRSS:", 1) * 1024);
      sample.put(name + "_threads", parseField(status, "Threads:", 1));
      sample.put(
          name + "_open_files",
          (long) Objects.requireNonNull(processDirectory.resolve("fd").toFile().list()).length);
      sample.put(
          name + "_live_heap_bytes",
          measureLiveHeap(pid, histogramDirectory.resolve(name + "-" + sampleIndex)));
    }
    return sample;
  }

  static long computeMedian(long[] values) {
    return Arrays.stream(values).sorted().toArray()[values.length / 2];
  }

  /** The histogram follows a full collection. */
  private static long measureLiveHeap(long pid, Path histogramFile)
      throws IOException, InterruptedException {
    new ProcessBuilder(JCMD.toString(), Long.toString(pid), "GC.class_histogram")
        .redirectErrorStream(true)
        .redirectOutput(histogramFile.toFile())
        .start()
        .waitFor();
    return parseField(Files.readAllLines(histogramFile), "Total", 2);
  }

  private static long parseField(List<String> lines, String prefix, int columnIndex)
      throws IOException {
    for (String line : lines) {
      if (line.startsWith(prefix)) return Long.parseLong(line.split("\\s+", -1)[columnIndex]);
    }
    throw new IOException("No line starts with %s: %s".formatted(prefix, lines));
  }

  private static void addFiles(String name, Path root, Map<String, Long> sample) {
    LongSummaryStatistics sizes = listFileSizes(root.toFile()).summaryStatistics();
    sample.put(name + "_files", sizes.getCount());
    sample.put(name + "_bytes", sizes.getSum());
  }

  /** Unlike {@link Files#walk}, this tolerates files that are deleted during the scan. */
  private static LongStream listFileSizes(File file) {
    File[] children = file.listFiles();
    return children == null
        ? LongStream.of(file.length())
        : Arrays.stream(children).flatMapToLong(ResourceSampler::listFileSizes);
  }

  private long countMetadataKeys() throws IOException {
    ClusterSettings settings =
        ApiJson.parseStrictly(
            Files.readAllBytes(directory.getSettingsFile()), ClusterSettings.class);
    try (MetadataStore store =
        ZooKeeperMetadataStore.openStore(
            settings.zookeeper(),
            ClusterCredentials.loadCredentials(directory.getCredentialsDirectory()))) {
      return countDescendants(store, "");
    }
  }

  private static long countDescendants(MetadataStore store, String key) throws IOException {
    long count = 0;
    for (String child : store.listChildren(key))
      count += 1 + countDescendants(store, key.isEmpty() ? child : key + "/" + child);
    return count;
  }
}
