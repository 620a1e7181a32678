package dev.weir.connectors.kafka.sink;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.api.JobHaltedException;
import dev.weir.api.sink.ChunkEncoder;
import dev.weir.api.sink.ChunkIterator;
import dev.weir.api.sink.Column;
import dev.weir.api.sink.OutputSchema;
import dev.weir.api.sink.RowFormat;
import dev.weir.connectors.json.JsonRowEncoder;
import dev.weir.connectors.kafka.sink.TestOutput.Row;
import dev.weir.connectors.kafka.sink.chunk.ChunkFormat;
import dev.weir.connectors.kafka.sink.chunk.ChunkResizer;
import dev.weir.connectors.kafka.sink.chunk.RowBatchEncoder;
import dev.weir.connectors.kafka.sink.client.OutputTopic;
import dev.weir.connectors.kafka.sink.client.ProducerIdentity;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.Utils;

/** Checks chunks with the Kafka library's own batch reader. */
class ChunkFormatTest {
  private static final ProducerIdentity PRODUCER = new ProducerIdentity(77, (short) 5);

  @Property(seed = "1", tries = 100)
  void resizesChunksIntoValidBatchesOfTheSameRecords(
      @ForAll long seed,
      @ForAll @IntRange(min = 1, max = 12) int chunkCount,
      @ForAll @IntRange(min = 110_000, max = 400_000) int maxMessageBytes)
      throws IOException {
    Random random = new Random(seed);
    RowFormat<Row> format = TestOutput.FORMAT;
    ChunkEncoder<Row> encoder = createEncoder(format.findColumns(List.of("id", "text")));
    List<String> expectedRecords = new ArrayList<>();
    ArrayDeque<byte[]> chunks = new ArrayDeque<>();
    for (int index = 0; index < chunkCount; index++) {
      for (int rowCount = 1 + random.nextInt(1 << random.nextInt(8)); rowCount > 0; rowCount--) {
        int length = random.nextInt(100_000 >> random.nextInt(16));
        Row row =
            new Row(
                random.nextLong() >> random.nextInt(64),
                random.nextBoolean()
                    ? "a".repeat(length)
                    : TestOutput.generateText(random, length));
        encoder.appendRow(row);
        expectedRecords.add(
            "%d {\"id\":%d,\"text\":\"%s\"} checkpoint=42"
                .formatted(row.id(), row.id(), row.text()));
      }
      chunks.add(encoder.finishChunk());
      assertThat(encoder.getBufferedByteCount()).isZero();
    }
    ChunkIterator resized =
        new ChunkResizer(chunks::poll, new OutputTopic("topic", 1, maxMessageBytes, false));
    List<String> records = new ArrayList<>();
    for (byte[] chunk = resized.readChunk(); chunk != null; chunk = resized.readChunk()) {
      assertThat(ChunkFormat.getBatchSize(chunk)).isLessThanOrEqualTo(maxMessageBytes);
      records.addAll(sealAndDescribeRecords(chunk));
    }
    assertThat(records).isEqualTo(expectedRecords);
  }

  @Example
  void usesTextOfFirstKeyColumnOrNoKey() {
    assertThat(describeKey(TestOutput.FORMAT.findColumns(List.of("text")))).isEqualTo("é\"");
    assertThat(describeKey(List.of(new Column.OfDouble<>("half", row -> row.id() / 2.0))))
        .isEqualTo("-1.5");
    assertThat(describeKey(List.of(new Column.OfBoolean<>("is_zero", row -> row.id() == 0))))
        .isEqualTo("false");
    assertThat(describeKey(List.of())).isEqualTo("null");
  }

  @Example
  void haltsOnChunkOfAnotherVersion() {
    ChunkIterator resized =
        new ChunkResizer(() -> new byte[] {2}, new OutputTopic("topic", 1, 1000, false));
    assertThatThrownBy(resized::readChunk)
        .isInstanceOf(JobHaltedException.class)
        .hasMessageContaining("format version 2");
  }

  private static String describeKey(List<Column<Row>> keyColumns) {
    ChunkEncoder<Row> encoder = createEncoder(keyColumns);
    encoder.appendRow(new Row(-3, "é\""));
    String record = sealAndDescribeRecords(encoder.finishChunk()).getFirst();
    return record.substring(0, record.indexOf(' '));
  }

  private static ChunkEncoder<Row> createEncoder(List<Column<Row>> keyColumns) {
    return new RowBatchEncoder<>(
        new OutputSchema<>("rows", TestOutput.FORMAT, keyColumns, false),
        new JsonRowEncoder<>(TestOutput.FORMAT),
        42);
  }

  private static List<String> sealAndDescribeRecords(byte[] chunk) {
    ChunkFormat.sealBatch(chunk, PRODUCER, 1000, 1234);
    RecordBatch batch = ChunkFormat.getBatch(chunk).batches().iterator().next();
    batch.ensureValid();
    assertThat(new ProducerIdentity(batch.producerId(), batch.producerEpoch())).isEqualTo(PRODUCER);
    assertThat(batch.isTransactional()).isTrue();
    List<String> records = new ArrayList<>();
    for (Record record : batch) {
      assertThat(record.sequence()).isEqualTo(1000 + records.size());
      assertThat(record.timestamp()).isEqualTo(1234);
      Header header = record.headers()[0];
      records.add(
          "%s %s %s=%s"
              .formatted(
                  record.hasKey() ? Utils.utf8(record.key()) : null,
                  Utils.utf8(record.value()),
                  header.key(),
                  Utils.utf8(header.value())));
    }
    assertThat(batch.nextOffset()).isEqualTo(records.size());
    return records;
  }
}
