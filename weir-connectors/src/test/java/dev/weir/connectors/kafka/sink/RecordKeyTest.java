package dev.weir.connectors.kafka.sink;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.api.sink.ChunkEncoder;
import dev.weir.api.sink.OutputSchema;
import dev.weir.api.sink.RowFormat;
import dev.weir.connectors.json.JsonRowEncoder;
import dev.weir.connectors.kafka.sink.chunk.ChunkFormat;
import dev.weir.connectors.kafka.sink.chunk.RowBatchEncoder;
import dev.weir.connectors.kafka.sink.client.ProducerIdentity;
import java.util.List;
import org.apache.kafka.common.record.internal.Record;
import org.junit.jupiter.api.Test;

/** Compaction keeps one record of each key, so distinct keys need distinct bytes. */
class RecordKeyTest {
  @Test
  void givesDistinctStringsDistinctKeys() {
    assertKeysDistinct(
        new RowFormat<String>().withString("key", key -> key),
        List.of("", "\0", "?", "\ufffd", "\ud83d", "\ud83c", "😀"));
  }

  @Test
  void givesDistinctDoublesDistinctKeys() {
    assertKeysDistinct(
        new RowFormat<Double>().withDouble("key", key -> key),
        List.of(0.0, -0.0, Double.MIN_VALUE, Double.NaN, Double.POSITIVE_INFINITY));
  }

  private static <T> void assertKeysDistinct(RowFormat<T> format, List<T> keys) {
    ChunkEncoder<T> encoder =
        new RowBatchEncoder<>(
            new OutputSchema<>("rows", format, format.columns(), true),
            new JsonRowEncoder<>(format),
            1);
    keys.forEach(encoder::appendRow);
    byte[] chunk = encoder.finishChunk();
    ChunkFormat.sealBatch(chunk, new ProducerIdentity(1, (short) 0), 0, 0);
    assertThat(ChunkFormat.getBatch(chunk).records())
        .extracting(Record::key)
        .hasSameSizeAs(keys)
        .doesNotHaveDuplicates();
  }
}
