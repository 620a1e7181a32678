package dev.weir.connectors.kafka.sink.inspection;

import dev.weir.api.JobHaltedException;
import dev.weir.api.sink.ChunkIterator;
import dev.weir.connectors.kafka.sink.chunk.BatchFormat;
import dev.weir.connectors.kafka.sink.chunk.BatchIterator;
import dev.weir.connectors.kafka.sink.client.OutputTopic;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.zip.CRC32C;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.Record;

/**
 * Counts the distinct keys of one partition's rows while they are written. They may be committed
 * only if they have the count of {@link PublicationRule#computeRequiredKeyCount}.
 */
public final class KeyCountCheck {
  /** Limits the heap use to about 5 MB. */
  static final long MAX_KEY_COUNT = 100_000;

  private final long requiredKeyCount;
  private final JobHaltedException halt;

  /** A collision lowers the count, which is safe. */
  private final Set<Long> keyChecksums = ConcurrentHashMap.newKeySet();

  KeyCountCheck(long requiredKeyCount, JobHaltedException halt) {
    this.requiredKeyCount = requiredKeyCount;
    this.halt = halt;
  }

  /** Returns the chunks of {@code chunks}, and counts their keys. */
  public ChunkIterator countKeys(ChunkIterator chunks, String topicName) {
    return () -> {
      byte[] chunk = chunks.readChunk();
      if (chunk != null && !hasRequiredKeys()) addKeys(chunk, topicName);
      return chunk;
    };
  }

  /** Halts the job unless the keys prove that the rows were not committed before. */
  public void checkKeyCount() {
    if (!hasRequiredKeys()) throw halt;
  }

  private boolean hasRequiredKeys() {
    return keyChecksums.size() >= requiredKeyCount;
  }

  private void addKeys(byte[] chunk, String topicName) throws IOException {
    OutputTopic unlimitedTopic = new OutputTopic(topicName, 1, Integer.MAX_VALUE, false);
    BatchIterator batches =
        new BatchIterator(new ArrayDeque<>(List.of(chunk))::poll, unlimitedTopic, Compression.NONE);
    for (ByteBuffer batch = batches.readBatch(); batch != null; batch = batches.readBatch()) {
      for (Record record : BatchFormat.viewRecords(batch).records()) {
        // Compaction removes a tombstone without a later record, so its key proves nothing.
        if (!record.hasKey() || !record.hasValue() || hasRequiredKeys()) continue;
        CRC32C checksum = new CRC32C();
        checksum.update(record.key());
        keyChecksums.add(checksum.getValue());
      }
    }
  }
}
