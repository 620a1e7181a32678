package dev.weir.testkit.verification;

import static dev.weir.testkit.verification.Checks.checkThat;

import dev.weir.api.sink.CommitRecord;
import dev.weir.runtime.checkpoint.CheckpointManifest;
import dev.weir.runtime.checkpoint.JobRecord;
import dev.weir.runtime.checkpoint.OutputShape;
import dev.weir.testkit.simulation.EventLoop;
import dev.weir.testkit.simulation.Publication;
import dev.weir.testkit.simulation.SimulatedSink;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Checks P2 for a {@link LedgerJob} with several sinks: each publication has exactly the rows of
 * the saved checkpoints since that sink's previous one, with the last row of each upsert key.
 */
final class SinksChecker {
  private static final Set<String> UPSERT_STREAMS = Set.of("accounts", "branches");

  private record Saved(CheckpointManifest manifest, Map<String, List<List<Object>>> rowsByStream) {}

  private final EventLoop loop;
  private final LedgerModel model;
  private final NavigableMap<Long, Saved> savedByCheckpoint = new TreeMap<>();
  private final Map<String, Output> outputsByName = new TreeMap<>();

  SinksChecker(EventLoop loop, LedgerModel model) {
    this.loop = loop;
    this.model = model;
  }

  void addSink(String name, SimulatedSink sink) {
    Output output = new Output(name, sink);
    outputsByName.put(name, output);
    sink.setWriteObserver(output::checkWrite);
    sink.setPublicationObserver(output::checkPublication);
  }

  /** Only the last checkpoint of a planned change, {@code isLast}, may exceed a full backlog. */
  void checkSave(CheckpointManifest manifest, boolean isLast) {
    savedByCheckpoint.put(
        manifest.checkpoint(), new Saved(manifest, model.advanceTo(asComplete(manifest))));
    OutputShape shape = manifest.shape().getOutput();
    if (!(isLast && shape.combinesCheckpoints())) checkBacklogs(shape);
    if (!manifest.backlog().isEmpty())
      loop.getTrace().countEvent("backlog in a manifest", manifest.checkpoint());
  }

  private void checkBacklogs(OutputShape shape) {
    long maxCount =
        shape.combinesCheckpoints() ? shape.maxBacklog() : ProtocolChecker.MAX_UNPUBLISHED_COUNT;
    for (String name : shape.listSinkNames()) {
      long count =
          savedByCheckpoint.tailMap(outputsByName.get(name).checkpoint, false).values().stream()
              .filter(saved -> saved.manifest().shape().getOutput().findSink(name).isPresent())
              .count();
      checkThat(
          count <= maxCount,
          "P4: %d checkpoints are unpublished in the sink %s, expected at most %d",
          count,
          name,
          maxCount);
    }
  }

  /** The model follows the input only. {@link Output} checks the scans. */
  private static CommitRecord asComplete(CheckpointManifest manifest) {
    CommitRecord commit = manifest.createCommitRecord(0);
    return new CommitRecord(
        commit.checkpoint(),
        commit.offsets(),
        commit.startOffsets(),
        commit.finished(),
        commit.jobId(),
        commit.checkpointId(),
        0,
        true,
        commit.watermark());
  }

  void checkRecord(JobRecord job) {
    job.checkpoints()
        .sinks()
        .forEach(
            (name, position) ->
                checkThat(
                    position.getPublishedNumber() <= outputsByName.get(name).checkpoint,
                    "P2: the record has %s for the sink %s, which has checkpoint %d",
                    position,
                    name,
                    outputsByName.get(name).checkpoint));
  }

  private static Map<Object, List<Object>> selectLastRows(Stream<List<Object>> rows) {
    return rows.collect(Collectors.toMap(List::getFirst, row -> row, (_, later) -> later));
  }

  private static Stream<List<Object>> streamRows(Collection<Saved> checkpoints, String stream) {
    return checkpoints.stream()
        .flatMap(saved -> saved.rowsByStream().getOrDefault(stream, List.of()).stream());
  }

  private final class Output {
    final String name;
    final SimulatedSink sink;
    final Map<String, Map<Object, List<Object>>> tablesByStream = new HashMap<>();
    final OutputChecker orderChecker = new OutputChecker(model);
    long checkpoint;

    Output(String name, SimulatedSink sink) {
      this.name = name;
      this.sink = sink;
    }

    void checkWrite(CommitRecord commit) {
      if (commit.checkpoint() <= checkpoint) return;
      Saved saved = savedByCheckpoint.get(commit.checkpoint());
      checkThat(
          saved != null && saved.manifest().createCommitRecord(commit.epoch(), name).equals(commit),
          "P2: rows of %s were sent to the sink %s before the checkpoint was saved",
          commit,
          name);
      checkThat(
          Set.of(commit.checkpoint()).containsAll(sink.listTriedCheckpoints()),
          "P2: the sink %s gets rows of %s, but may have a part of %s",
          name,
          commit,
          sink.listTriedCheckpoints());
    }

    void checkPublication(Publication publication) {
      CommitRecord commit = publication.commit();
      checkThat(
          commit.checkpoint() > checkpoint,
          "P2: the sink %s has %s after checkpoint %d",
          name,
          commit,
          checkpoint);
      checkWrite(commit);
      List<Saved> range =
          savedByCheckpoint.subMap(checkpoint, false, commit.checkpoint(), true).values().stream()
              .filter(saved -> saved.manifest().shape().getOutput().findSink(name).isPresent())
              .toList();
      if (range.size() > 1) loop.getTrace().countEvent("combined publication", range.size());
      OutputShape shape = range.getLast().manifest().shape().getOutput();
      List<String> streams = shape.findSink(name).orElseThrow().streams();
      checkThat(
          publication.rowsByShard().keySet().stream()
              .allMatch(shard -> streams.contains(shard.stream())),
          "P2: the sink %s has got %s, expected only %s",
          name,
          publication.rowsByShard().keySet(),
          streams);
      for (String stream : streams) {
        if (UPSERT_STREAMS.contains(stream)) {
          boolean isScanned = shape.scannedStreams() != null && shape.isScanned(stream);
          checkUpserts(publication, stream, range, isScanned);
        } else {
          checkEqual(
              commit,
              stream,
              countRows(publication.getRows(stream).stream()),
              countRows(streamRows(range, stream)));
        }
      }
      publication.rowsByShard().forEach(orderChecker::checkOrder);
      checkpoint = commit.checkpoint();
    }

    /** A scan may add the current row of any key. */
    private void checkUpserts(
        Publication publication, String stream, List<Saved> range, boolean isScanned) {
      CommitRecord commit = publication.commit();
      Map<Object, List<Object>> rows = selectLastRows(publication.getRows(stream).stream());
      Map<Object, List<Object>> expectedRows = selectLastRows(streamRows(range, stream));
      Map<Object, List<Object>> expectedTable =
          selectLastRows(
              streamRows(savedByCheckpoint.headMap(commit.checkpoint(), true).values(), stream));
      if (isScanned) rows.keySet().forEach(key -> expectedRows.put(key, expectedTable.get(key)));
      checkEqual(
          commit,
          stream,
          countRows(publication.getRows(stream).stream()),
          countRows(expectedRows.values().stream()));
      Map<Object, List<Object>> table =
          tablesByStream.computeIfAbsent(stream, _ -> new HashMap<>());
      table.putAll(rows);
      if (commit.isComplete()) checkEqual(commit, stream, table, expectedTable);
    }

    private static Map<List<Object>, Long> countRows(Stream<List<Object>> rows) {
      return rows.collect(Collectors.groupingBy(row -> row, Collectors.counting()));
    }

    private void checkEqual(
        CommitRecord commit, String stream, Map<?, ?> actual, Map<?, ?> expected) {
      checkThat(
          actual.equals(expected),
          "P2: stream %s of the sink %s at %s has %s, expected %s",
          stream,
          name,
          commit,
          actual,
          expected);
    }
  }
}
