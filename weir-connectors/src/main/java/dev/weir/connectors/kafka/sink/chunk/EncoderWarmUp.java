package dev.weir.connectors.kafka.sink.chunk;

import dev.weir.api.sink.ChunkEncoder;
import dev.weir.api.sink.OutputSchema;
import dev.weir.api.sink.RowFormat;
import dev.weir.connectors.chunk.TypedRowWriter;
import dev.weir.connectors.kafka.sink.client.OutputTopic;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.List;
import org.apache.kafka.common.compress.Compression;

/**
 * Loads the compressor and lets the JIT compile the encoding of batches. Only writers run that
 * code, and any worker may become one in a recovery (journal/window-close.md).
 */
public final class EncoderWarmUp {
  private static final int ROW_COUNT = 20_000;

  private EncoderWarmUp() {}

  /** Encodes sample rows, discards their batches, and returns their record count. */
  public static int encodeSampleRows(Compression compression) throws IOException {
    RowFormat<Long> format =
        new RowFormat<Long>()
            .withLong("sample_key", row -> row * 7919 % 1_000_003)
            .withString("sample_text", row -> "text-" + row / 1000)
            .withLong("sample_value", row -> row * row % 10_000_019)
            .withLong("sample_count", row -> row / 3 % 100);
    ChunkEncoder<Long> encoder =
        TypedRowWriter.createEncoder(
            new OutputSchema<>("sample", format, List.of(format.columns().getFirst()), false), 1);
    for (long row = 0; row < ROW_COUNT; row++) encoder.appendRow(row);
    ArrayDeque<byte[]> chunks = new ArrayDeque<>(List.of(encoder.finishChunk()));
    BatchIterator batches =
        new BatchIterator(chunks::poll, new OutputTopic("sample", 1, 1 << 20, false), compression);
    int recordCount = 0;
    for (ByteBuffer batch = batches.readBatch(); batch != null; batch = batches.readBatch())
      recordCount += BatchFormat.getRecordCount(batch);
    return recordCount;
  }
}
