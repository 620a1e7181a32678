package dev.weir.testkit.verification;

import static dev.weir.testkit.verification.Checks.checkThat;

import dev.weir.api.Pipeline;
import dev.weir.api.sink.CommitRecord;
import dev.weir.runtime.control.JobState;
import dev.weir.runtime.control.JobStatus;
import dev.weir.testkit.simulation.Publication;
import dev.weir.testkit.simulation.SimulatedCluster;
import dev.weir.testkit.simulation.SimulatedSink;
import dev.weir.testkit.simulation.SimulatedSource;
import java.util.List;
import java.util.Map;
import java.util.Optional;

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
    storageChecker = new StorageChecker(cluster.getStoredObjects());
    protocolChecker = new ProtocolChecker(cluster, name, storageChecker);
    sink.setTransactionObserver(protocolChecker::checkTransaction);
    sink.setWriteObserver(protocolChecker::checkWrite);
    sink.setPublicationObserver(this::checkPublication);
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
    return LedgerJob.buildPipeline(settings.job(), sources, sink);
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

  Optional<CommitRecord> findLastCommit() {
    List<Publication> publications = sink.getPublications();
    return publications.isEmpty() ? Optional.empty() : Optional.of(publications.getLast().commit());
  }

  /**
   * Returns whether the visible output covers each partition up to its offset in {@code offsets}.
   */
  boolean coversOffsets(Map<String, Long> offsets) {
    Map<String, Long> visibleOffsets = findLastCommit().map(CommitRecord::offsets).orElse(Map.of());
    return offsets.entrySet().stream()
        .allMatch(entry -> visibleOffsets.getOrDefault(entry.getKey(), -1L) >= entry.getValue());
  }

  /** Returns whether all input is visible, and the job is in the state that follows from that. */
  boolean isComplete(JobStatus status, Map<String, Long> endOffsets) {
    if (status.state() != JobState.FINISHED) {
      return !settings.isBounded()
          && status.state() == JobState.RUNNING
          && coversOffsets(endOffsets);
    }
    checkThat(
        settings.isBounded()
            && coversOffsets(endOffsets)
            && findLastCommit().orElseThrow().finished().size() == endOffsets.size(),
        "P4: the job finished with %s, expected the offsets %s",
        findLastCommit(),
        endOffsets);
    return true;
  }
}
