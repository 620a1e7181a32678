package dev.weir.connectors.kafka.sink.chunk;

import dev.weir.api.sink.ChunkIterator;
import dev.weir.connectors.chunk.DecodingLimit;
import dev.weir.connectors.kafka.NativeCodecs;
import dev.weir.connectors.kafka.sink.client.OutputTopic;
import dev.weir.connectors.kafka.sink.format.RecordFormat;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.function.IntSupplier;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.Record;
import org.jspecify.annotations.Nullable;

/**
 * Encodes a shard's staged rows, in their order, as batches within the topic's limit. The batches
 * are large, because a request carries one for a partition and waits for its replication.
 */
public final class BatchIterator {
  public static final int MAX_BATCH_BYTES = 1 << 20;

  /** The room for the row that fills a batch, so that few batches need a split. */
  private static final int MAX_MARGIN_BYTES = 64 << 10;

  /** Weir's Kafka source reads at least 12 MiB, whatever its heap. */
  private static final int MAX_UNCOMPRESSED_BYTES = 8 << 20;

  /** A bound on the headers of a batch and of its compressed stream. */
  private static final int MAX_HEADER_BYTES = 150;

  /** A reservation waits for no broker, so all writers can share this. */
  private static final DecodingLimit DECODING_LIMIT = new DecodingLimit();

  private final ChunkIterator chunks;
  private final OutputTopic topic;
  private final Compression compression;
  private final IntSupplier maxBatchBytes;
  private final ArrayDeque<ByteBuffer> readyBatches = new ArrayDeque<>();
  private byte @Nullable [] nextChunk;

  /** Null unless a chunk has further rows. */
  private @Nullable StagedRowReader rows;

  private boolean isInputFinished;

  public BatchIterator(ChunkIterator chunks, OutputTopic topic, Compression compression) {
    this(chunks, topic, compression, () -> MAX_BATCH_BYTES);
  }

  /** {@code maxBatchBytes} is read for each batch. One row may exceed it. */
  public BatchIterator(
      ChunkIterator chunks, OutputTopic topic, Compression compression, IntSupplier maxBatchBytes) {
    this.maxBatchBytes = maxBatchBytes;
    this.chunks = chunks;
    this.topic = topic;
    this.compression = compression;
  }

  /** Returns the next batch, which is not sealed yet, or null after the last one. */
  public @Nullable ByteBuffer readBatch() throws IOException {
    if (readyBatches.isEmpty() && hasInput()) {
      NativeCodecs.PROCESS.loadCodec(compression.type().id);
      try (BatchBuilder builder = createBuilder()) {
        do {
          while (!builder.isFull() && hasInput()) appendInput(builder);
        } while (builder.isFull() && builder.flushAndCheckRoom());
        enqueueWithinLimit(builder);
      }
    }
    return readyBatches.poll();
  }

  /** Returns whether {@link #readBatch} has another batch. */
  public boolean hasBatch() throws IOException {
    return !readyBatches.isEmpty() || hasInput();
  }

  /** Returns the heap of the rows that it has decoded, but not returned. */
  public long countHeldBytes() {
    long byteCount = rows == null ? 0 : rows.getUncompressedByteCount();
    for (ByteBuffer batch : readyBatches) byteCount += batch.capacity();
    return byteCount;
  }

  private boolean hasInput() throws IOException {
    if (nextChunk == null && rows == null && !isInputFinished) {
      nextChunk = chunks.readChunk();
      isInputFinished = nextChunk == null;
    }
    return !isInputFinished;
  }

  private void appendInput(BatchBuilder builder) throws IOException {
    byte[] chunk = nextChunk;
    nextChunk = null;
    if (chunk != null && BatchFormat.isBatchChunk(chunk)) {
      BatchFormat.readChunkRecords(topic.name(), chunk).forEach(builder::copyRecord);
    } else if (chunk != null) {
      RecordFormat.Chunk parsed = RecordFormat.parseChunk(chunk);
      try (var _ = DECODING_LIMIT.reserveChunk(parsed.typedRows())) {
        appendRows(new StagedRowReader(parsed), builder);
      }
    } else if (rows != null) {
      try (var _ = DECODING_LIMIT.reserveRows(rows.getUncompressedByteCount())) {
        appendRows(rows, builder);
      }
    }
  }

  private void appendRows(StagedRowReader reader, BatchBuilder builder) {
    reader.appendRecords(builder);
    rows = reader.hasRows() ? reader : null;
  }

  /**
   * By default a follower fetches {@link #MAX_BATCH_BYTES} of a partition at a time, and discards
   * an incomplete batch at the end. So a batch nearly fills that size.
   */
  private BatchBuilder createBuilder() {
    int topicBytes = subtractMargin(Math.min(topic.maxMessageBytes(), MAX_BATCH_BYTES));
    return new BatchBuilder(
        compression,
        Math.min(subtractMargin(maxBatchBytes.getAsInt()), topicBytes),
        topic.isRecompressed()
            ? Math.min(topicBytes, Math.max(1, topic.maxMessageBytes() / 4 * 3))
            : MAX_UNCOMPRESSED_BYTES);
  }

  private static int subtractMargin(int byteCount) {
    return Math.max(1, byteCount - Math.min(byteCount / 4, MAX_MARGIN_BYTES));
  }

  private void enqueueWithinLimit(BatchBuilder builder) {
    int recordCount = builder.getRecordCount();
    ByteBuffer batch = builder.finishBatch();
    // Any compression may expand a batch. For one row the bound could refuse too much.
    long storedBytes =
        topic.isRecompressed() && recordCount > 1
            ? MAX_HEADER_BYTES + builder.getUncompressedByteCount() * 6L / 5
            : batch.limit();
    if (storedBytes <= topic.maxMessageBytes()) {
      readyBatches.add(batch);
    } else if (recordCount == 1) {
      throw topic.createRowTooLargeError(
          "takes %d bytes after compression".formatted(batch.limit()));
    } else {
      Iterator<Record> records = BatchFormat.viewRecords(batch).records().iterator();
      enqueueRecords(records, recordCount / 2);
      enqueueRecords(records, recordCount - recordCount / 2);
    }
  }

  private void enqueueRecords(Iterator<Record> records, int count) {
    try (BatchBuilder builder = createBuilder()) {
      for (int index = 0; index < count; index++) builder.copyRecord(records.next());
      enqueueWithinLimit(builder);
    }
  }
}
