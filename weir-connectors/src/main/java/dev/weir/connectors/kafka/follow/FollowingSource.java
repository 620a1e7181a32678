package dev.weir.connectors.kafka.follow;

import dev.weir.api.JobArguments;
import dev.weir.api.source.InputFormat;
import dev.weir.api.source.OffsetListener;
import dev.weir.api.source.PartitionPosition;
import dev.weir.api.source.Source;
import dev.weir.api.source.SourceReader;
import dev.weir.connectors.kafka.KafkaClientConfig;
import dev.weir.connectors.kafka.sink.commit.CommitEntry;
import dev.weir.connectors.kafka.source.InputOptions;
import dev.weir.connectors.kafka.source.KafkaSource;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntUnaryOperator;

/** One stream of another job's Kafka output. Its clock is the watermark of that job. */
public final class FollowingSource<T> implements Source<T> {
  private final String topicName;
  private final KafkaSource<T> rows;
  private final FollowedOutputCheck outputCheck;
  private final Source<FollowedCommit> commits;
  private final Optional<Long> finalCheckpoint;
  private final RowEndSearch endSearch;

  public FollowingSource(
      InputOptions options,
      KafkaClientConfig config,
      InputFormat<T> format,
      JobArguments arguments) {
    topicName = options.getLocation().name();
    rows = new KafkaSource<>(options, config, format, arguments);
    if (rows.isBounded()) throw options.createError("follow", "it cannot be used with --bounded");
    InputOptions commitOptions = options.createCommitOptions(FollowedCommit.FORMAT_NAME);
    commits = new KafkaSource<>(commitOptions, config, new FollowedCommit.Format(), arguments);
    finalCheckpoint = options.findFinalCheckpoint();
    endSearch = new RowEndSearch(commitOptions.getLocation(), config);
    outputCheck = new FollowedOutputCheck(commitOptions.getLocation(), config, topicName);
  }

  @Override
  public String describeLocation() {
    return rows.describeLocation();
  }

  @Override
  public boolean isBounded() {
    return false;
  }

  /** A commit position must not be after that of a partition's first row, so it is found first. */
  @Override
  public List<PartitionPosition> discoverPartitions(List<PartitionPosition> savedPositions)
      throws IOException {
    PartitionPosition commitStart =
        savedPositions.isEmpty()
            ? findCommitStart()
            : commits.discoverPartitions(listEarliestCommit(savedPositions)).getFirst();
    List<PartitionPosition> positions = new ArrayList<>(savedPositions);
    rows.discoverPartitions(listRowPositions(savedPositions)).stream()
        .skip(savedPositions.size())
        .forEach(start -> positions.add(new FollowPosition(start, commitStart).encodePosition()));
    outputCheck.checkTopic(rows.getTopicId(listRowPositions(positions).getFirst()));
    return positions;
  }

  /** It is not after a final commit record, which ends the partitions. */
  private PartitionPosition findCommitStart() throws IOException {
    PartitionPosition start = commits.discoverPartitions(List.of()).getFirst();
    var _ = findFinalOffset();
    if (start.offset() == 0) return start;
    long offset =
        outputCheck
            .readLastCommit()
            .filter(last -> last.commit().isFinal())
            .map(CommitEntry::offset)
            .orElse(start.offset());
    if (offset >= start.offset()) return start;
    return commits
        .findStartPositions(
            List.of(new PartitionPosition(0, start.offset(), false, start.details(), offset)))
        .getFirst();
  }

  /** Returns the offset of the commit record that the option declares final, or the maximum. */
  private long findFinalOffset() throws IOException {
    return finalCheckpoint.isPresent()
        ? outputCheck.findFinalOffset(finalCheckpoint.get())
        : Long.MAX_VALUE;
  }

  @Override
  public void checkReachable(
      List<PartitionPosition> savedPositions, IntUnaryOperator taskByPartition) throws IOException {
    rows.checkReachable(listRowPositions(savedPositions), taskByPartition);
    commits.checkReachable(listEarliestCommit(savedPositions));
  }

  @Override
  public Optional<Map<Integer, Long>> fetchEndOffsets(List<PartitionPosition> savedPositions)
      throws IOException {
    return rows.fetchEndOffsets(listRowPositions(savedPositions));
  }

  @Override
  public Optional<OffsetListener> findOffsetListener() {
    return rows.findOffsetListener();
  }

  @Override
  public SourceReader<T> openReader(List<PartitionPosition> positions, Runnable dataListener)
      throws IOException {
    FollowingReader<T> reader =
        new FollowingReader<>(
            topicName,
            findFinalOffset(),
            endSearch,
            dataListener,
            rows.openReader(listRowPositions(positions), dataListener));
    try {
      for (PartitionPosition position : positions) {
        PartitionPosition commit = FollowPosition.decodePosition(position).commits();
        reader.addPartition(
            position.partition(), commits.openReader(List.of(commit), dataListener));
      }
    } catch (IOException | RuntimeException exception) {
      reader.close();
      throw exception;
    }
    return reader;
  }

  private static List<PartitionPosition> listRowPositions(List<PartitionPosition> positions) {
    return positions.stream()
        .map(FollowPosition::decodePosition)
        .map(FollowPosition::rows)
        .toList();
  }

  private static List<PartitionPosition> listEarliestCommit(List<PartitionPosition> positions) {
    return positions.stream()
        .map(FollowPosition::decodePosition)
        .map(FollowPosition::commits)
        .min(Comparator.comparingLong(PartitionPosition::offset))
        .stream()
        .toList();
  }
}
