package dev.weir.connectors.kafka.sink.chunk;

import dev.weir.api.sink.ChunkIterator;
import dev.weir.connectors.kafka.sink.client.OutputTopic;
import java.io.IOException;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * Presents a shard's records, in the same order, as chunks that suit a produce request. A request
 * carries one batch, so small chunks are merged, and chunks above the topic's limit are split. All
 * others pass unchanged.
 */
public final class ChunkResizer implements ChunkIterator {
  /**
   * Below this compressed size, recompressing costs less than a request; see
   * journal/kafka-writer.md.
   */
  private static final int SMALL_CHUNK_BYTES = 16 << 10;

  private static final int MERGED_CHUNK_UNCOMPRESSED_BYTES = 512 << 10;

  private final ChunkIterator input;
  private final OutputTopic topic;
  private final ChunkBuilder builder = new ChunkBuilder();
  private final ArrayDeque<byte[]> readyChunks = new ArrayDeque<>();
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
        flushBuilder();
      } else {
        addInputChunk(chunk);
      }
    }
    return readyChunks.poll();
  }

  private void addInputChunk(byte[] chunk) {
    ChunkFormat.checkVersion(chunk);
    if (chunk.length < SMALL_CHUNK_BYTES) {
      builder.copyRecords(chunk, 0, ChunkFormat.getRecordCount(chunk));
      if (builder.getByteCount() >= MERGED_CHUNK_UNCOMPRESSED_BYTES) flushBuilder();
    } else {
      flushBuilder();
      enqueueWithinLimit(chunk);
    }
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
