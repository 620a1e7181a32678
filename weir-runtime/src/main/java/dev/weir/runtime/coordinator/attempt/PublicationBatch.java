package dev.weir.runtime.coordinator.attempt;

import dev.weir.api.sink.CommitRecord;
import dev.weir.api.sink.Shard;
import dev.weir.runtime.checkpoint.CheckpointManifest;
import dev.weir.runtime.checkpoint.JobShape;
import dev.weir.runtime.checkpoint.StagedPart;
import dev.weir.runtime.protocol.Command;
import dev.weir.runtime.protocol.Placement;
import dev.weir.runtime.protocol.ShardAssignment;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The staged rows of consecutive checkpoints that one sink publishes in one transaction. */
final class PublicationBatch {
  /** One message may have to hold all parts. */
  private static final int MAX_PART_COUNT = 50_000;

  private final String sink;
  private final long epoch;
  private final JobShape shape;
  private final List<String> streams;
  private final List<StagedPart> parts = new ArrayList<>();
  private CommitRecord commit;
  private boolean isInputFinished;
  private boolean hasRepeatedKeys;
  private long stagedRowCount;

  PublicationBatch(String sink, long epoch, CheckpointManifest first) {
    this.sink = sink;
    this.epoch = epoch;
    shape = first.shape();
    streams = shape.getOutput().findSink(sink).orElseThrow().streams();
    commit = first.createCommitRecord(epoch, sink);
    addRows(first, selectParts(first));
  }

  /**
   * Adds the following checkpoint, unless the batch would exceed {@code maxRowCount} or its keys
   * lie in other shards. The result for {@link Long#MAX_VALUE} depends only on the manifests.
   */
  boolean tryAddCheckpoint(CheckpointManifest next, long maxRowCount) {
    List<StagedPart> nextParts = selectParts(next);
    CommitRecord nextCommit = next.createCommitRecord(epoch, sink);
    if (!hasSameLayout(next.shape())
        // A new partition joins at the watermark of the preceding commit record.
        || !nextCommit.offsets().keySet().equals(commit.offsets().keySet())
        || parts.size() + nextParts.size() > MAX_PART_COUNT
        || stagedRowCount + countRows(nextParts) > maxRowCount) return false;
    commit = nextCommit.withEarlierRecords(List.of(commit));
    hasRepeatedKeys = true;
    addRows(next, nextParts);
    return true;
  }

  private boolean hasSameLayout(JobShape other) {
    return needsEncoding()
        && other.getOutput().combinesCheckpoints()
        && streams.stream()
            .allMatch(
                stream ->
                    Objects.equals(shape.shardCounts().get(stream), other.shardCounts().get(stream))
                        && shape.countShardSplits(stream) == other.countShardSplits(stream));
  }

  private List<StagedPart> selectParts(CheckpointManifest manifest) {
    return manifest.output().stream()
        .filter(part -> streams.contains(part.shard().stream()))
        .toList();
  }

  private void addRows(CheckpointManifest manifest, List<StagedPart> newParts) {
    parts.addAll(newParts);
    stagedRowCount += countRows(newParts);
    isInputFinished = manifest.isInputFinished();
  }

  private static long countRows(List<StagedPart> parts) {
    return parts.stream().mapToLong(StagedPart::rowCount).sum();
  }

  CommitRecord getCommit() {
    return commit;
  }

  long getCheckpoint() {
    return commit.checkpoint();
  }

  boolean isInputFinished() {
    return isInputFinished;
  }

  /** Returns the rows before any combination. */
  long getStagedRowCount() {
    return stagedRowCount;
  }

  /** Returns whether the rows are staged in the engine's format. */
  boolean needsEncoding() {
    return shape.getOutput().combinesCheckpoints();
  }

  /** Returns the parts in which an upsert key may repeat, by the worker that combines them. */
  SortedMap<Integer, List<StagedPart>> assignCombinations(Placement placement) {
    if (!hasRepeatedKeys) return new TreeMap<>();
    ShardAssignment assignment = new ShardAssignment(placement, shape.computeStagedShardCounts());
    return groupByWorker(parts.stream().filter(this::isUpsert), assignment::getWriter);
  }

  /** Replaces all parts of {@link #assignCombinations}. */
  void replaceUpserts(List<StagedPart> combinedParts) {
    parts.removeIf(this::isUpsert);
    parts.addAll(combinedParts);
    hasRepeatedKeys = false;
  }

  private boolean isUpsert(StagedPart part) {
    return shape.isUpsert(part.shard().stream());
  }

  List<Command.ShardRows> countShardRows() {
    Map<Shard, Long> rowCounts = new LinkedHashMap<>();
    parts.forEach(
        part -> rowCounts.merge(shape.getSinkShard(part.shard()), part.rowCount(), Long::sum));
    return rowCounts.entrySet().stream()
        .map(entry -> new Command.ShardRows(entry.getKey(), entry.getValue()))
        .toList();
  }

  /**
   * Returns the parts, in the sink's shards, by writer. Unless {@code isShared}, that is {@code
   * primaryIndex}.
   */
  SortedMap<Integer, List<StagedPart>> assignWrites(
      Placement placement, boolean isShared, int primaryIndex) {
    ShardAssignment assignment = new ShardAssignment(placement, shape.shardCounts());
    return groupByWorker(
        parts.stream().map(part -> part.withShard(shape.getSinkShard(part.shard()))),
        isShared ? assignment::getWriter : _ -> primaryIndex);
  }

  private static SortedMap<Integer, List<StagedPart>> groupByWorker(
      Stream<StagedPart> parts, ToIntFunction<Shard> workerFunction) {
    return parts.collect(
        Collectors.groupingBy(
            part -> workerFunction.applyAsInt(part.shard()), TreeMap::new, Collectors.toList()));
  }
}
