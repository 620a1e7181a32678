package dev.weir.connectors.kafka.sink;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.servers.ServerProcess;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;

/** Imitates a power loss: it kills a broker and truncates chosen log segments. */
record BrokerLogs(ServerProcess broker) {
  static final String TRANSACTION_LOG = "__transaction_state";

  /** A small partition has only this segment. */
  private static final String SEGMENT_NAME = "0".repeat(20) + ".log";

  Path getSegment(String topic, int partitionIndex) {
    return broker.getDataDirectory().resolve(topic + "-" + partitionIndex).resolve(SEGMENT_NAME);
  }

  /** Returns the size of each segment of the partitions whose names start with a given prefix. */
  Map<Path, Long> readLogSizes(String... prefixes) throws IOException {
    Map<Path, Long> sizes = new HashMap<>();
    String glob = "{" + String.join(",", prefixes) + "}*";
    try (DirectoryStream<Path> partitions =
        Files.newDirectoryStream(broker.getDataDirectory(), glob)) {
      for (Path partition : partitions) {
        Path segment = partition.resolve(SEGMENT_NAME);
        sizes.put(segment, Files.size(segment));
      }
    }
    assertThat(sizes).isNotEmpty();
    return sizes;
  }

  /** Returns the size of {@code segment} without its last {@code lostBatchCount} batches. */
  static long computeTruncatedSize(Path segment, int lostBatchCount) throws IOException {
    List<Long> sizes = listPrefixSizes(segment);
    return sizes.get(Math.max(0, sizes.size() - 1 - lostBatchCount));
  }

  /** Returns at each index the size of that many first batches of {@code segment}. */
  static List<Long> listPrefixSizes(Path segment) throws IOException {
    List<Long> sizes = new ArrayList<>(List.of(0L));
    for (RecordBatch batch :
        MemoryRecords.readableRecords(ByteBuffer.wrap(Files.readAllBytes(segment))).batches()) {
      sizes.add(sizes.getLast() + batch.sizeInBytes());
    }
    return sizes;
  }

  /** Imitates compaction, which leaves the partition's start offset as it is. */
  void restartWithoutPrefix(Path segment, int removedSize) throws IOException {
    broker.kill();
    byte[] bytes = Files.readAllBytes(segment);
    Files.write(segment, Arrays.copyOfRange(bytes, removedSize, bytes.length));
    restartWithLogSizes(Map.of());
  }

  /** Also drops the recovery points, so that the broker rebuilds its indexes from the logs. */
  void restartWithLogSizes(Map<Path, Long> sizes) throws IOException {
    broker.kill();
    for (Map.Entry<Path, Long> size : sizes.entrySet()) {
      try (FileChannel segment = FileChannel.open(size.getKey(), StandardOpenOption.WRITE)) {
        segment.truncate(size.getValue());
      }
    }
    for (String name :
        List.of("recovery-point-offset-checkpoint", "replication-offset-checkpoint")) {
      Files.deleteIfExists(broker.getDataDirectory().resolve(name));
    }
    broker.restart();
  }
}
