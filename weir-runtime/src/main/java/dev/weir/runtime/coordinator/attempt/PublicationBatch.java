package dev.weir.runtime.coordinator.attempt;

import dev.weir.api.sink.CommitRecord;
import dev.weir.api.sink.Shard;
import dev.weir.runtime.checkpoint.CheckpointManifest;
import dev.weir.runtime.checkpoint.JobShape;
import dev.weir.runtime.checkpoint.StagedPart;
import dev.weir.runtime.protocol.Command;
import dev.weir.runtime.protocol.Placement;
import dev.weir.runtime.protocol.Report;
import dev.weir.runtime.protocol.ShardAssignment;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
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

  /**
   * The rows of the staged shards whose combination is not stored, so that their writers repeat it.
   */
  private final Map<Shard, Long> unstoredRowCounts = new LinkedHashMap<>();

  private final CommitEvents events = new CommitEvents();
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
    addCheckpoint(first, selectParts(first));
  }

  /**
   * Adds the following checkpoint, unless its keys lie in other shards or the batch would be too
   * large. Without {@code maxRowCount}, as for a range that is fixed, the result is that of all
   * releases.
   */
  boolean tryAddCheckpoint(CheckpointManifest next, OptionalLong maxRowCount) {
    List<StagedPart> nextParts = selectParts(next);
    CommitRecord nextCommit = next.createCommitRecord(epoch, sink);
    if (!hasSameLayout(next.shape())
        // A new partition joins at the watermark of the preceding commit record.
        || !nextCommit.offsets().keySet().equals(commit.offsets().keySet())
        || parts.size() + nextParts.size() > MAX_PART_COUNT) return false;
    if (maxRowCount.isPresent()
        && (stagedRowCount + countRows(nextParts) > maxRowCount.getAsLong()
            || !events.hasRoomFor(nextCommit))) return false;
    commit = nextCommit;
    hasRepeatedKeys = true;
    addCheckpoint(next, nextParts);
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

  private void addCheckpoint(CheckpointManifest manifest, List<StagedPart> newParts) {
    events.addEvents(commit);
    parts.addAll(newParts);
    stagedRowCount += countRows(newParts);
    isInputFinished = manifest.isInputFinished();
  }

  private static long countRows(List<StagedPart> parts) {
    return parts.stream().mapToLong(StagedPart::rowCount).sum();
  }

  CommitRecord getCommit() {
    return events.applyTo(commit);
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

  /** Applies the results for all parts of {@link #assignCombinations}. */
  void replaceUpserts(List<Report.ShardsCombined> results) {
    results.stream()
        .flatMap(result -> result.unstoredShards().stream())
        .forEach(rows -> unstoredRowCounts.put(rows.shard(), rows.rowCount()));
    parts.removeIf(part -> isUpsert(part) && !isUncombined(part));
    results.forEach(result -> parts.addAll(result.parts()));
    hasRepeatedKeys = false;
  }

  /** Returns whether writers must combine upserts, because the store has refused the result. */
  boolean hasUncombinedParts() {
    return !unstoredRowCounts.isEmpty();
  }

  private boolean isUncombined(StagedPart part) {
    return unstoredRowCounts.containsKey(part.shard());
  }

  private boolean isUpsert(StagedPart part) {
    return shape.isUpsert(part.shard().stream());
  }

  List<Command.ShardRows> countShardRows() {
    Map<Shard, Long> rowCounts = new LinkedHashMap<>();
    for (StagedPart part : parts) {
      if (!isUncombined(part))
        rowCounts.merge(shape.getSinkShard(part.shard()), part.rowCount(), Long::sum);
    }
    unstoredRowCounts.forEach(
        (shard, rowCount) -> rowCounts.merge(shape.getSinkShard(shard), rowCount, Long::sum));
    return rowCounts.entrySet().stream()
        .map(entry -> new Command.ShardRows(entry.getKey(), entry.getValue()))
        .toList();
  }

  /** Returns the parts by writer. Unless {@code isShared}, that is {@code primaryIndex}. */
  SortedMap<Integer, List<StagedPart>> assignWrites(
      Placement placement, boolean isShared, int primaryIndex) {
    ShardAssignment assignment = new ShardAssignment(placement, shape.shardCounts());
    return groupByWorker(
        parts.stream(),
        isShared ? shard -> assignment.getWriter(shape.getSinkShard(shard)) : _ -> primaryIndex);
  }

  /**
   * Divides a writer's parts into whole shards of the sink for one message each, because a single
   * checkpoint may have any number of parts.
   */
  List<List<StagedPart>> splitWrites(List<StagedPart> writerParts) {
    if (writerParts.size() <= MAX_PART_COUNT) return List.of(writerParts);
    List<List<StagedPart>> messages = new ArrayList<>();
    for (List<StagedPart> shardParts :
        writerParts.stream()
            .collect(
                Collectors.groupingBy(
                    part -> shape.getSinkShard(part.shard()),
                    LinkedHashMap::new,
                    Collectors.toList()))
            .values()) {
      if (messages.isEmpty() || messages.getLast().size() + shardParts.size() > MAX_PART_COUNT)
        messages.add(new ArrayList<>());
      messages.getLast().addAll(shardParts);
    }
    return messages;
  }

  /** Returns those of a writer's parts that it copies, in the sink's shards. */
  List<StagedPart> listCopiedParts(List<StagedPart> writerParts) {
    return writerParts.stream()
        .filter(part -> !isUncombined(part))
        .map(this::moveToSinkShard)
        .toList();
  }

  /** Returns the others, with a list for each staged shard. */
  List<List<StagedPart>> listUncombinedParts(List<StagedPart> writerParts) {
    return List.copyOf(
        writerParts.stream()
            .filter(this::isUncombined)
            .collect(
                Collectors.groupingBy(
                    StagedPart::shard,
                    LinkedHashMap::new,
                    Collectors.mapping(this::moveToSinkShard, Collectors.toList())))
            .values());
  }

  private StagedPart moveToSinkShard(StagedPart part) {
    return part.withShard(shape.getSinkShard(part.shard()));
  }

  private static SortedMap<Integer, List<StagedPart>> groupByWorker(
      Stream<StagedPart> parts, ToIntFunction<Shard> workerFunction) {
    return parts.collect(
        Collectors.groupingBy(
            part -> workerFunction.applyAsInt(part.shard()), TreeMap::new, Collectors.toList()));
  }
}
