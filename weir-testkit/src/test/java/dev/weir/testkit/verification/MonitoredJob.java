package dev.weir.testkit.verification;

import static dev.weir.testkit.verification.Checks.checkThat;

import dev.weir.api.Pipeline;
import dev.weir.api.sink.CommitRecord;
import dev.weir.api.sink.Sinks;
import dev.weir.runtime.control.JobState;
import dev.weir.runtime.control.JobStatus;
import dev.weir.testkit.simulation.Publication;
import dev.weir.testkit.simulation.SimulatedCluster;
import dev.weir.testkit.simulation.SimulatedSink;
import dev.weir.testkit.simulation.SimulatedSource;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/** One {@link LedgerJob} with its own sink, and the checkers that observe it. */
final class MonitoredJob {
  private final String name;
  private final ScenarioSettings settings;
  private final List<SimulatedSource<Payment>> sources;
  private final SimulatedSink sink;
  private final ProtocolChecker protocolChecker;
  private final StorageChecker storageChecker;

  /** The job whose savepoint this one may start from, or null. */
  private final MonitoredJob parent;

  /** The sinks besides {@link #sink}, by name. */
  private final Map<String, SimulatedSink> otherSinks = new TreeMap<>();

  private Sinks sinks;
  private SinksChecker sinksChecker;
  private OutputChecker outputChecker;

  MonitoredJob(
      String name,
      SimulatedCluster cluster,
      ScenarioSettings settings,
      List<SimulatedSource<Payment>> sources,
      MonitoredJob parent) {
    this.name = name;
    this.settings = settings;
    this.sources = sources;
    this.parent = parent;
    sink = cluster.addSink(settings.sink());
    sinks = new Sinks(sink);
    storageChecker = new StorageChecker(cluster.getStoredObjects());
    protocolChecker = new ProtocolChecker(cluster, name, storageChecker);
    sink.setTransactionObserver(protocolChecker::checkTransaction);
    sink.setWriteObserver(protocolChecker::checkWrite);
    sink.setPublicationObserver(this::checkPublication);
  }

  /** Must precede the first save of a job that has, or will have, several sinks. */
  void expectSeveralSinks(SimulatedCluster cluster) {
    if (sinksChecker != null) return;
    sinksChecker = new SinksChecker(cluster.getLoop(), createModel());
    sinksChecker.addSink(Sinks.DEFAULT_NAME, sink);
    protocolChecker.setSinksChecker(sinksChecker);
  }

  /** Gives {@code streams} a sink of their own in the pipelines that are built from now on. */
  SimulatedSink addSink(
      SimulatedCluster cluster, SimulatedSink.Settings sinkSettings, String... streams) {
    return addSink(cluster, sinkSettings, streams[0], List.of(streams));
  }

  /** {@code sinkName} is the name that the engine is expected to give the sink. */
  SimulatedSink addSink(
      SimulatedCluster cluster,
      SimulatedSink.Settings sinkSettings,
      String sinkName,
      List<String> streams) {
    expectSeveralSinks(cluster);
    SimulatedSink added = cluster.addSink(sinkSettings);
    added.setLocation("the simulated output of " + sinkName);
    added.setTransactionObserver(protocolChecker::checkTransaction);
    sinksChecker.addSink(sinkName, added);
    otherSinks.put(sinkName, added);
    for (String stream : streams) sinks = sinks.withSink(stream, added);
    return added;
  }

  Sinks getSinks() {
    return sinks;
  }

  void setSinkLimits(long maxBacklog, long maxCombinedRows) {
    sinks = sinks.withLimits(maxBacklog, maxCombinedRows);
  }

  List<SimulatedSink> listSinks() {
    return Stream.concat(Stream.of(sink), otherSinks.values().stream()).toList();
  }

  String getName() {
    return name;
  }

  MonitoredJob getParent() {
    return parent;
  }

  SimulatedSink getSink() {
    return sink;
  }

  ProtocolChecker getProtocolChecker() {
    return protocolChecker;
  }

  StorageChecker getStorageChecker() {
    return storageChecker;
  }

  Pipeline buildPipeline() {
    return buildPipeline(sinks);
  }

  Pipeline buildPipeline(Sinks pipelineSinks) {
    return LedgerJob.buildPipeline(settings.job(), sources, pipelineSinks);
  }

  private void checkPublication(Publication publication) {
    protocolChecker.checkPublication(publication);
    if (outputChecker == null) outputChecker = new OutputChecker(createModel());
    outputChecker.checkPublication(publication);
  }

  /** Returns a model that has the state of the savepoint from which the job started, if any. */
  private LedgerModel createModel() {
    LedgerModel model = new LedgerModel(sources, settings.job());
    if (parent != null) {
      parent.protocolChecker.getSavedCommits().stream()
          .filter(commit -> commit.checkpoint() <= protocolChecker.getOriginCheckpoint())
          .forEach(model::advanceTo);
      model.startScan();
    }
    return model;
  }

  /** Returns the last commit record of the default sink. */
  Optional<CommitRecord> findLastCommit() {
    return findLastCommit(sink);
  }

  static Optional<CommitRecord> findLastCommit(SimulatedSink sink) {
    List<Publication> publications = sink.getPublications();
    return publications.isEmpty() ? Optional.empty() : Optional.of(publications.getLast().commit());
  }

  /**
   * Returns whether the visible output covers each partition up to its offset in {@code offsets}.
   */
  boolean coversOffsets(Map<String, Long> offsets) {
    return coversOffsets(sink, offsets);
  }

  static boolean coversOffsets(SimulatedSink sink, Map<String, Long> offsets) {
    Map<String, Long> visibleOffsets =
        findLastCommit(sink).map(CommitRecord::offsets).orElse(Map.of());
    return offsets.entrySet().stream()
        .allMatch(entry -> visibleOffsets.getOrDefault(entry.getKey(), -1L) >= entry.getValue());
  }

  /** Returns whether all input is visible, and the job is in the state that follows from that. */
  boolean isComplete(JobStatus status, Map<String, Long> endOffsets) {
    if (status.state() != JobState.FINISHED) {
      return !settings.isBounded()
          && status.state() == JobState.RUNNING
          && listSinks().stream().allMatch(each -> coversOffsets(each, endOffsets));
    }
    checkThat(
        settings.isBounded()
            && listSinks().stream()
                .allMatch(
                    each ->
                        coversOffsets(each, endOffsets)
                            && findLastCommit(each).orElseThrow().finished().size()
                                == endOffsets.size()),
        "P4: the job finished with %s, expected the offsets %s",
        findLastCommit(),
        endOffsets);
    return true;
  }
}
