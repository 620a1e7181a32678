package dev.weir.connectors.kafka.sink;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.api.sink.ChunkEncoder;
import dev.weir.api.sink.OutputSchema;
import dev.weir.api.sink.RowFormat;
import dev.weir.connectors.chunk.TypedRowWriter;
import dev.weir.connectors.kafka.sink.chunk.BatchFormat;
import dev.weir.connectors.kafka.sink.chunk.BatchIterator;
import dev.weir.connectors.kafka.sink.client.OutputTopic;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.List;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.Record;
import org.junit.jupiter.api.Test;

/** Compaction keeps one record of each key, so distinct keys need distinct bytes. */
class RecordKeyTest {
  @Test
  void givesDistinctStringsDistinctKeys() throws IOException {
    assertKeysDistinct(
        new RowFormat<String>().withString("key", key -> key),
        List.of("", "\0", "?", "\ufffd", "\ud83d", "\ud83c", "😀"));
  }

  @Test
  void givesDistinctDoublesDistinctKeys() throws IOException {
    assertKeysDistinct(
        new RowFormat<Double>().withDouble("key", key -> key),
        List.of(0.0, -0.0, Double.MIN_VALUE, Double.NaN, Double.POSITIVE_INFINITY));
  }

  private static <T> void assertKeysDistinct(RowFormat<T> format, List<T> keys) throws IOException {
    ChunkEncoder<T> encoder =
        TypedRowWriter.createEncoder(new OutputSchema<>("rows", format, format.columns(), true), 1);
    keys.forEach(encoder::appendRow);
    ArrayDeque<byte[]> chunks = new ArrayDeque<>(List.of(encoder.finishChunk()));
    BatchIterator batches =
        new BatchIterator(chunks::poll, new OutputTopic("topic", 1, 1000, false), Compression.NONE);
    assertThat(BatchFormat.viewRecords(batches.readBatch()).records())
        .extracting(Record::key)
        .hasSameSizeAs(keys)
        .doesNotHaveDuplicates();
  }
}
