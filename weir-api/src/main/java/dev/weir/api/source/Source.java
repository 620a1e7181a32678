package dev.weir.api.source;

import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.IntUnaryOperator;

/**
 * A partitioned input that returns the same records whenever it is read from the same position.
 *
 * <p>In all source and sink methods, {@link IOException} means that a retry may succeed, and {@link
 * dev.weir.api.JobHaltedException} that it cannot.
 */
public interface Source<T> {
  /** Describes the input for messages and status, without secrets. */
  String describeLocation();

  /**
   * Checks that {@code savedPositions} belong to this input, and returns them unchanged, followed
   * by the start position of each new partition. Partitions are numbered from 0 without gaps. It is
   * called with an empty list at the first start, and then at each resume. Unless {@link
   * #isBounded}, it is also called every few seconds, and each checkpoint that advances the
   * watermark waits for a call, which must find every partition that existed before it. May block.
   */
  List<PartitionPosition> discoverPartitions(List<PartitionPosition> savedPositions)
      throws IOException;

  /**
   * Returns the position at the {@link PartitionPosition#startOffset} of each of {@code
   * savedPositions} that can still be read from there. The engine calls it to find the first
   * records of a job with clock limits whose checkpoint predates manifest version 5. May block.
   */
  default List<PartitionPosition> findStartPositions(List<PartitionPosition> savedPositions)
      throws IOException {
    Map<Integer, Long> offsetsByPartition = new HashMap<>();
    savedPositions.forEach(saved -> offsetsByPartition.put(saved.partition(), saved.startOffset()));
    return discoverPartitions(List.of()).stream()
        .filter(start -> Objects.equals(offsetsByPartition.get(start.partition()), start.offset()))
        .map(PartitionPosition::markAsStart)
        .toList();
  }

  /**
   * Returns, for a backup, a text for each of {@code savedPositions} by which {@link
   * #translatePositions} recognizes it in a mirror of this input. An empty text means that this
   * position cannot be recognized, and an empty list that the source has no mirrors. May block.
   */
  default List<String> fingerprintPositions(List<PartitionPosition> savedPositions)
      throws IOException {
    return List.of();
  }

  /**
   * Returns the position in this input that continues each of {@code savedPositions}, which may
   * belong to the input that this one mirrors. It must throw {@link
   * dev.weir.api.ConfigurationException} unless it has verified each result. May block.
   */
  default List<PartitionPosition> translatePositions(
      List<PartitionPosition> savedPositions, List<String> fingerprints) throws IOException {
    return savedPositions;
  }

  /**
   * Throws unless this process reaches the servers of all {@code savedPositions}. During an outage
   * the engine compares the results of several workers, to find one that is cut off. May block.
   */
  default void checkReachable(List<PartitionPosition> savedPositions) throws IOException {
    var _ = discoverPartitions(savedPositions);
  }

  /**
   * Is like {@link #checkReachable(List)}, for a source whose requests grow with the partitions of
   * one reader. {@code taskByPartition} maps a partition to the index of the task that reads it.
   */
  default void checkReachable(
      List<PartitionPosition> savedPositions, IntUnaryOperator taskByPartition) throws IOException {
    checkReachable(savedPositions);
  }

  /**
   * Throws if a partition that was read to its end has changed since. Each task calls it with its
   * finished partitions when it opens and before each barrier, so it must not wait for the network.
   */
  default void checkFinishedPartitions(List<PartitionPosition> positions) throws IOException {}

  /**
   * Returns, for each of {@code savedPositions} by partition, the offset at which a position covers
   * every record that the input has confirmed before the call, or nothing if the source tells no
   * ends. It must throw rather than trust a server that may be outdated. May block.
   */
  default Optional<Map<Integer, Long>> fetchEndOffsets(List<PartitionPosition> savedPositions)
      throws IOException {
    return Optional.empty();
  }

  /** Returns the listener that is told the offsets of published checkpoints, if there is one. */
  default Optional<OffsetListener> findOffsetListener() {
    return Optional.empty();
  }

  /**
   * Returns the rereads of a table's partition that were complete at {@code position}. A reader
   * that may have missed a deletion passes its partition's records to {@link
   * RecordConsumer#acceptRereadRecord}, and extends this history at the end of that read. The table
   * then loses each row of the partition whose last reread record, if any, has no row, unless the
   * row is below the reread's start. All of that must precede the reader's first {@link
   * ReadStatus#CAUGHT_UP} or {@link ReadStatus#FINISHED}.
   */
  default RereadHistory getRereadHistory(PartitionPosition position) {
    return RereadHistory.EMPTY;
  }

  /** Returns whether a table's partition may have missed a change, so that a reread is due. */
  default boolean isRereadDue(PartitionPosition position) {
    return false;
  }

  /** Describes the partition that starts at {@code start} for messages, without secrets. */
  default String describePartition(PartitionPosition start) {
    return describeLocation() + ", partition " + start.partition();
  }

  /** Returns the line number of a record, if the partition is text. May read all of it. */
  default OptionalLong findLineNumber(PartitionPosition start, long offset) throws IOException {
    return OptionalLong.empty();
  }

  /** Returns whether a partition has no text at all, not even a header. An import refuses it. */
  default boolean isBlank(PartitionPosition start) throws IOException {
    return false;
  }

  /** Returns the watermark of an import that reads this source, if the source determines it. */
  default OptionalLong findImportWatermark() {
    return OptionalLong.empty();
  }

  /** Returns whether every partition has an end, and no partition is ever added. */
  boolean isBounded();

  /**
   * Opens a reader for some unfinished partitions. May block.
   *
   * @param dataListener to be called, from any thread, when a partition whose last status was not
   *     {@link ReadStatus#AVAILABLE} has another status or the reader has failed
   */
  SourceReader<T> openReader(List<PartitionPosition> positions, Runnable dataListener)
      throws IOException;
}
