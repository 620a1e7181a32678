package dev.weir.connectors.kafka.sink;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.api.JobHaltedException;
import dev.weir.api.codec.ByteArrayOutput;
import dev.weir.api.sink.ChunkEncoder;
import dev.weir.api.sink.ChunkIterator;
import dev.weir.api.sink.Column;
import dev.weir.api.sink.OutputSchema;
import dev.weir.api.sink.RowFormat;
import dev.weir.connectors.Invoice;
import dev.weir.connectors.chunk.TypedRowWriter;
import dev.weir.connectors.json.JsonRowEncoder;
import dev.weir.connectors.kafka.sink.TestOutput.Row;
import dev.weir.connectors.kafka.sink.chunk.BatchFormat;
import dev.weir.connectors.kafka.sink.chunk.BatchIterator;
import dev.weir.connectors.kafka.sink.chunk.EncoderWarmUp;
import dev.weir.connectors.kafka.sink.client.OutputTopic;
import dev.weir.connectors.kafka.sink.client.ProducerIdentity;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.Utils;

/** Checks chunks with the Kafka library's own batch reader. */
class ChunkFormatTest {
  private static final ProducerIdentity PRODUCER = new ProducerIdentity(77, (short) 5);

  @Property(seed = "1", tries = 100)
  void encodesChunksAsValidBatchesOfTheSameRecords(
      @ForAll long seed,
      @ForAll @IntRange(min = 1, max = 12) int chunkCount,
      @ForAll @IntRange(min = 110_000, max = 400_000) int maxMessageBytes,
      @ForAll boolean isZstd,
      @ForAll boolean isRecompressed,
      @ForAll boolean isBatchChunk)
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
      if (isBatchChunk) chunks.addAll(convertToBatchChunks(encoder.finishChunk()));
      else chunks.add(encoder.finishChunk());
      assertThat(encoder.getBufferedByteCount()).isZero();
    }
    BatchIterator batches =
        new BatchIterator(
            chunks::poll,
            new OutputTopic("topic", 1, maxMessageBytes, isRecompressed),
            (isZstd ? Compression.zstd() : Compression.lz4()).build());
    List<String> records = new ArrayList<>();
    for (ByteBuffer batch = batches.readBatch(); batch != null; batch = batches.readBatch()) {
      assertThat(batch.limit()).isLessThanOrEqualTo(maxMessageBytes);
      records.addAll(sealAndDescribeRecords(batch));
    }
    assertThat(records).isEqualTo(expectedRecords);
  }

  /**
   * Returns the rows as earlier releases staged them, in batches that may exceed a topic's limit.
   */
  private static List<byte[]> convertToBatchChunks(byte[] chunk) throws IOException {
    BatchIterator batches =
        new BatchIterator(
            new ArrayDeque<>(List.of(chunk))::poll,
            new OutputTopic("topic", 1, 1 << 20, false),
            Compression.lz4().build());
    List<byte[]> chunks = new ArrayList<>();
    for (ByteBuffer batch = batches.readBatch(); batch != null; batch = batches.readBatch()) {
      chunks.add(ByteBuffer.allocate(5 + batch.limit()).put((byte) 1).putInt(0).put(batch).array());
    }
    return chunks;
  }

  @Example
  void usesTextOfFirstKeyColumnOrNoKey() throws IOException {
    assertThat(describeKey(TestOutput.FORMAT.findColumns(List.of("text")))).isEqualTo("é\"");
    assertThat(describeKey(List.of(new Column.OfDouble<>("half", row -> row.id() / 2.0))))
        .isEqualTo("-1.5");
    assertThat(describeKey(List.of(new Column.OfBoolean<>("is_zero", row -> row.id() == 0))))
        .isEqualTo("false");
    assertThat(describeKey(List.of())).isEqualTo("null");
  }

  /** The values repeat often, and the columns need more than one byte of the mask. */
  @Property(seed = "2", tries = 100)
  void stagesAllColumnTypesWithoutLoss(
      @ForAll long seed, @ForAll @IntRange(max = 20) int columnCount) throws IOException {
    long[] values = {0, 1, -1, Long.MIN_VALUE, Long.MAX_VALUE, 0x7ff0L << 48, seed};
    List<String> texts = List.of("", "a", "\ud83d", "é\"\0");
    RowFormat<int[]> format = new RowFormat<>();
    for (int column = 0; column < columnCount; column++) {
      int index = column;
      String name = "é" + column;
      format =
          switch (column % 4) {
            case 0 -> format.withLong(name, row -> values[row[index]]);
            case 1 -> format.withDouble(name, row -> Double.longBitsToDouble(values[row[index]]));
            case 2 -> format.withBoolean(name, row -> row[index] > 3);
            default -> format.withString(name, row -> texts.get(row[index] % texts.size()));
          };
    }
    ChunkEncoder<int[]> encoder =
        TypedRowWriter.createEncoder(new OutputSchema<>("rows", format, List.of(), false), 42);
    Random random = new Random(seed);
    List<String> expectedRecords = new ArrayList<>();
    ArrayDeque<byte[]> chunks = new ArrayDeque<>();
    for (int count = 1; count <= 30; count++) {
      int[] row = random.ints(columnCount, 0, values.length).toArray();
      encoder.appendRow(row);
      if (count % 10 == 0) chunks.add(encoder.finishChunk());
      ByteArrayOutput json = new ByteArrayOutput(0);
      new JsonRowEncoder<>(format).writeRow(row, json);
      expectedRecords.add("null %s checkpoint=42".formatted(Utils.utf8(json.toByteArray())));
    }
    assertThat(sealAndDescribeRecords(readFirstBatch(chunks::poll))).isEqualTo(expectedRecords);
  }

  @Property(seed = "4", tries = 20)
  void stagesDecimalsAndNestedValuesAsTheirJson(@ForAll long seed, @ForAll boolean isCompressed)
      throws IOException {
    RowFormat<Invoice> format = RowFormat.forRecord(Invoice.class);
    ChunkEncoder<Invoice> encoder =
        TypedRowWriter.createEncoder(
            new OutputSchema<>("rows", format, format.findColumns(List.of("id")), true), 42);
    List<String> expectedRecords = new ArrayList<>();
    for (Invoice invoice : Invoice.generateInvoices(seed, 30)) {
      encoder.appendRow(invoice);
      ByteArrayOutput json = new ByteArrayOutput(0);
      new JsonRowEncoder<>(format).writeRow(invoice, json);
      expectedRecords.add(
          "%s %s checkpoint=42".formatted(invoice.id(), Utils.utf8(json.toByteArray())));
    }
    assertThat(
            describeBatches(
                List.of(encoder.finishChunk()),
                100_000,
                isCompressed ? Compression.lz4().build() : Compression.NONE))
        .isEqualTo(expectedRecords);
  }

  /** Most chunks are large enough, and their values short enough, for direct LZ4 sequences. */
  @Property(seed = "3", tries = 150)
  void compressesToTheRecordsOfAnUncompressedBatch(
      @ForAll long seed,
      @ForAll @IntRange(max = 9) int columnCount,
      @ForAll @IntRange(min = 20_000, max = 300_000) int maxMessageBytes)
      throws IOException {
    Random random = new Random(seed);
    RowFormat<long[]> format = new RowFormat<>();
    for (int column = 0; column < columnCount; column++) {
      int index = column;
      String name = column == 0 ? "" : column + "n".repeat(random.nextInt(1 << random.nextInt(9)));
      format =
          switch (random.nextInt(6)) {
            case 0 -> format.withDouble(name, row -> row[index] / 8.0);
            case 1 -> format.withBoolean(name, row -> row[index] % 2 == 0);
            case 2 -> format.withString(name, row -> createText(row[index]));
            default -> format.withLong(name, row -> row[index]);
          };
    }
    List<Column<long[]>> keys = new ArrayList<>(format.columns());
    keys.add(new Column.OfLong<>("key", row -> row[columnCount]));
    int keyIndex = random.nextInt(keys.size() + 1);
    keys = keys.subList(keyIndex, Math.min(keyIndex + 1, keys.size()));
    ChunkEncoder<long[]> encoder =
        TypedRowWriter.createEncoder(new OutputSchema<>("rows", format, keys, false), 42);
    List<byte[]> chunks = new ArrayList<>();
    long[] row = new long[columnCount + 1];
    for (int chunkCount = 1 + random.nextInt(3); chunkCount > 0; chunkCount--) {
      for (int rowCount = 1 + random.nextInt(1500); rowCount > 0; rowCount--) {
        for (int count = random.nextInt(4); count > 0; count--)
          row[random.nextInt(row.length)] = random.nextLong() >> random.nextInt(64);
        encoder.appendRow(row);
      }
      chunks.add(encoder.finishChunk());
    }

    assertThat(describeBatches(chunks, maxMessageBytes, Compression.lz4().build()))
        .isEqualTo(describeBatches(chunks, maxMessageBytes, Compression.NONE));
  }

  /** A few texts need a long literal length, or exceed the size of a record in a direct block. */
  private static String createText(long seed) {
    int hash = Long.hashCode(seed * 0x9E3779B97F4A7C15L) >>> 1;
    return "t".repeat(hash % 997 == 1 ? 4100 : hash % 53 == 1 ? hash % 600 : hash % 20);
  }

  private static List<String> describeBatches(
      List<byte[]> chunks, int maxMessageBytes, Compression compression) throws IOException {
    BatchIterator batches =
        new BatchIterator(
            new ArrayDeque<>(chunks)::poll,
            new OutputTopic("topic", 1, maxMessageBytes, false),
            compression);
    List<String> records = new ArrayList<>();
    for (ByteBuffer batch = batches.readBatch(); batch != null; batch = batches.readBatch()) {
      assertThat(batch.limit()).isLessThanOrEqualTo(maxMessageBytes);
      records.addAll(sealAndDescribeRecords(batch));
    }
    return records;
  }

  /** The writer adapts the limit by the sizes that it sends. */
  @Property(seed = "1", tries = 32)
  void fillsSizeLimitInCompressedBytes(
      @ForAll @IntRange(min = 16 << 10, max = 256 << 10) int limitBytes,
      @ForAll boolean isZstd,
      @ForAll boolean isRecompressed)
      throws IOException {
    Random random = new Random(limitBytes);
    ChunkEncoder<Row> encoder = createEncoder(List.of());
    for (int id = 0; id < 6_000; id++) {
      int randomLength = id < 4_000 ? 100 : 1_000;
      encoder.appendRow(
          new Row(
              id,
              TestOutput.generateText(random, randomLength) + "a".repeat(1_000 - randomLength)));
    }
    byte[] chunk = encoder.finishChunk();
    BatchIterator batches =
        new BatchIterator(
            new ArrayDeque<>(List.of(chunk))::poll,
            new OutputTopic("topic", 1, 1 << 20, isRecompressed),
            (isZstd ? Compression.zstd() : Compression.lz4()).build(),
            () -> limitBytes);
    List<Integer> sizes = new ArrayList<>();
    List<String> records = new ArrayList<>();
    for (ByteBuffer batch = batches.readBatch(); batch != null; batch = batches.readBatch()) {
      sizes.add(batch.limit());
      records.addAll(sealAndDescribeRecords(batch));
    }

    assertThat(sizes.subList(0, sizes.size() - 1))
        .isNotEmpty()
        .allSatisfy(size -> assertThat(size).isBetween(limitBytes / 4, limitBytes));
    assertThat(records).isEqualTo(describeBatches(List.of(chunk), 1 << 20, Compression.NONE));
  }

  /** A follower fetches 1 MiB at a time, and discards an incomplete batch at the end. */
  @Example
  void fillsFollowerFetchWithRowsThatCompressWell() throws IOException {
    Random random = new Random(1);
    ChunkEncoder<Row> encoder = createEncoder(List.of());
    for (int count = 0; count < 200_000; count++)
      encoder.appendRow(new Row(random.nextLong(), "a".repeat(40)));
    BatchIterator batches =
        new BatchIterator(
            new ArrayDeque<>(List.of(encoder.finishChunk()))::poll,
            new OutputTopic("topic", 1, 1 << 20, false),
            Compression.zstd().level(1).build());

    assertThat(batches.readBatch().limit()).isBetween(900 << 10, 1 << 20);
    assertThat(batches.readBatch().limit()).isBetween(900 << 10, 1 << 20);
  }

  /** A worker ignores a failure of the warm-up. */
  @Example
  void warmsUpWithBothCompressions() throws IOException {
    assertThat(EncoderWarmUp.encodeSampleRows(Compression.lz4().build())).isEqualTo(20_000);
    assertThat(EncoderWarmUp.encodeSampleRows(Compression.zstd().build())).isEqualTo(20_000);
  }

  @Example
  void haltsOnChunkOfAnotherVersion() {
    assertThatThrownBy(() -> readFirstBatch(() -> new byte[] {'K', 2, 0, 0, 0, 0}))
        .isInstanceOf(JobHaltedException.class)
        .hasMessageContaining("is not KAFKA_ROWS version 1");
  }

  private static ByteBuffer readFirstBatch(ChunkIterator chunks) throws IOException {
    return new BatchIterator(chunks, new OutputTopic("topic", 1, 100_000, false), Compression.NONE)
        .readBatch();
  }

  private static String describeKey(List<Column<Row>> keyColumns) throws IOException {
    ChunkEncoder<Row> encoder = createEncoder(keyColumns);
    encoder.appendRow(new Row(-3, "é\""));
    ArrayDeque<byte[]> chunks = new ArrayDeque<>(List.of(encoder.finishChunk()));
    String record = sealAndDescribeRecords(readFirstBatch(chunks::poll)).getFirst();
    return record.substring(0, record.indexOf(' '));
  }

  private static ChunkEncoder<Row> createEncoder(List<Column<Row>> keyColumns) {
    return TypedRowWriter.createEncoder(
        new OutputSchema<>("rows", TestOutput.FORMAT, keyColumns, false), 42);
  }

  private static List<String> sealAndDescribeRecords(ByteBuffer bytes) {
    BatchFormat.sealBatch(bytes, PRODUCER, 1000, 1234);
    RecordBatch batch = BatchFormat.viewRecords(bytes).batches().iterator().next();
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
