package dev.weir.testkit;

import dev.weir.api.ConfigurationException;
import dev.weir.api.sink.Sink;
import dev.weir.api.source.Source;
import dev.weir.testkit.simulation.LogEntry;
import dev.weir.testkit.simulation.SimulatedCluster;
import dev.weir.testkit.simulation.SimulatedSink;
import dev.weir.testkit.simulation.SimulatedSource;
import java.time.Duration;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The in-memory sources and sink of one run of a {@link JobHarness}. */
public final class TestConnectors {
  /** The virtual time over which input arrives, so that it spans several checkpoints. */
  static final Duration INPUT_DURATION = Duration.ofSeconds(10);

  private static final int MAX_BURST_COUNT = 50;
  private static final SimulatedSink.Settings SINK = new SimulatedSink.Settings(2, true, 1);

  private final SimulatedCluster cluster;
  private final SimulatedSink sink;
  private final Map<String, TestInput<?>> inputsByFlag;
  private final IdentityHashMap<TestInput<?>, Source<?>> sources = new IdentityHashMap<>();
  private boolean areSourcesFixed;

  TestConnectors(SimulatedCluster cluster, Map<String, TestInput<?>> inputsByFlag) {
    this.cluster = cluster;
    this.inputsByFlag = inputsByFlag;
    sink = cluster.addSink(SINK);
  }

  public Sink getSink() {
    return sink;
  }

  /** Returns the source that reads {@code input}. */
  public <T> Source<T> getSource(TestInput<T> input) {
    return getSource(input, INPUT_DURATION);
  }

  /** Returns a source that has all of {@code input} at the start, so that no stream waits long. */
  public <T> Source<T> getTableSource(TestInput<T> input) {
    return getSource(input, Duration.ZERO);
  }

  @SuppressWarnings("unchecked") // Each source has the record type of its input.
  private <T> Source<T> getSource(TestInput<T> input, Duration arrivalDuration) {
    return (Source<T>) sources.computeIfAbsent(input, _ -> createSource(input, arrivalDuration));
  }

  private <T> Source<T> createSource(TestInput<T> input, Duration arrivalDuration) {
    if (areSourcesFixed) {
      throw new ConfigurationException(
          "Each worker builds the pipeline anew; create the TestInput outside the builder");
    }
    SimulatedSource<T> source = cluster.addSource(true);
    for (List<LogEntry<T>> entries : input.getPartitions()) {
      source.addPartition(
          List.copyOf(entries),
          arrivalDuration.toNanos(),
          Math.min(MAX_BURST_COUNT, entries.size()));
    }
    return source;
  }

  /** Ends the first build of the pipeline. Later builds must read the same inputs. */
  void fixSources() {
    areSourcesFixed = true;
  }

  Optional<TestInput<?>> findInput(String flagName) {
    return Optional.ofNullable(inputsByFlag.get(flagName));
  }

  SimulatedSink getSimulatedSink() {
    return sink;
  }
}
