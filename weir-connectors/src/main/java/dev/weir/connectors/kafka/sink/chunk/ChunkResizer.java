package dev.weir.connectors.kafka.sink.chunk;

import dev.weir.api.sink.ChunkIterator;
import dev.weir.connectors.kafka.sink.client.OutputTopic;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Presents a shard's records, in the same order, as chunks that suit a produce request. A request
 * carries one batch, so small chunks are merged, and chunks above the topic's limit are split. All
 * others pass unchanged.
 */
public final class ChunkResizer implements ChunkIterator {
  /**
   * Below this uncompressed size, recompressing takes less time than a replicated write; see
   * journal/kafka-commit-path.md.
   */
  private static final int SMALL_CHUNK_BYTES = 256 << 10;

  private static final int MAX_MERGED_UNCOMPRESSED_BYTES = 3 << 20;

  private final ChunkIterator input;
  private final OutputTopic topic;
  private final ChunkBuilder builder = new ChunkBuilder();
  private final ArrayDeque<byte[]> readyChunks = new ArrayDeque<>();
  private final List<byte[]> smallChunks = new ArrayList<>();
  private long smallChunkBytes;
  private long smallChunkUncompressedBytes;
  private boolean isInputFinished;

  public ChunkResizer(ChunkIterator input, OutputTopic topic) {
    this.input = input;
    this.topic = topic;
  }

  @Override
  public byte @Nullable [] readChunk() throws IOException {
    while (readyChunks.isEmpty() && !isInputFinished) {
      byte[] chunk = input.readChunk();
      if (chunk == null) {
        isInputFinished = true;
        mergeSmallChunks();
      } else {
        addInputChunk(chunk);
      }
    }
    return readyChunks.poll();
  }

  private void addInputChunk(byte[] chunk) {
    ChunkFormat.checkVersion(chunk);
    int uncompressedSize = ChunkFormat.getUncompressedSize(chunk);
    if (uncompressedSize >= SMALL_CHUNK_BYTES) {
      mergeSmallChunks();
      enqueueWithinLimit(chunk);
      return;
    }
    if (smallChunkBytes + chunk.length > topic.maxMessageBytes()
        || smallChunkUncompressedBytes + uncompressedSize > MAX_MERGED_UNCOMPRESSED_BYTES) {
      mergeSmallChunks();
    }
    smallChunks.add(chunk);
    smallChunkBytes += chunk.length;
    smallChunkUncompressedBytes += uncompressedSize;
  }

  private void mergeSmallChunks() {
    if (smallChunks.size() == 1) {
      enqueueWithinLimit(smallChunks.getFirst());
    } else {
      smallChunks.forEach(
          chunk -> builder.copyRecords(chunk, 0, ChunkFormat.getRecordCount(chunk)));
      flushBuilder();
    }
    smallChunks.clear();
    smallChunkBytes = 0;
    smallChunkUncompressedBytes = 0;
  }

  private void flushBuilder() {
    if (builder.getByteCount() > 0) enqueueWithinLimit(builder.finishChunk());
  }

  private void enqueueWithinLimit(byte[] chunk) {
    int batchSize = ChunkFormat.getBatchSize(chunk);
    int recordCount = ChunkFormat.getRecordCount(chunk);
    // For a single row the bound could refuse too much, so the broker decides.
    int storedSize =
        topic.isRecompressed() && recordCount > 1
            ? ChunkFormat.getMaxRecompressedSize(chunk)
            : batchSize;
    if (storedSize <= topic.maxMessageBytes()) {
      readyChunks.add(chunk);
    } else if (recordCount == 1) {
      throw topic.createRowTooLargeError("takes %d bytes after compression".formatted(batchSize));
    } else {
      builder.copyRecords(chunk, 0, recordCount / 2);
      flushBuilder();
      builder.copyRecords(chunk, recordCount / 2, recordCount);
      flushBuilder();
    }
  }
}
