package dev.weir.connectors.kafka.source;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.api.JobHaltedException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import net.jqwik.api.Assume;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.message.FetchResponseData.AbortedTransaction;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.EndTransactionMarker;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.MemoryRecords.RecordFilter;
import org.apache.kafka.common.record.internal.MemoryRecordsBuilder;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.internals.BufferSupplier;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;

/** Checks the cursor against logs that the library's own writer has built. */
final class BatchChunkTest {
  private static final TopicIdentity TOPIC = new TopicIdentity("cluster", "topic", Uuid.ONE_UUID);
  private static final int LEADER_EPOCH = 3;

  private static final long FIRST_OFFSET = 1L << 33;
  private static final InputMemory MEMORY = new InputMemory(8 << 20);

  /** A random log of plain and transactional batches, and its committed records. */
  private static final class GeneratedLog {
    final ByteBuffer bytes = ByteBuffer.allocate(8 << 20);
    final TreeMap<Long, String> recordsByOffset = new TreeMap<>();
    final Map<Long, AbortedTransaction> abortsByMarkerOffset = new HashMap<>();
    long nextOffset = FIRST_OFFSET;

    private final Map<Long, TreeMap<Long, String>> openRecordsByProducer = new HashMap<>();
    private final Random random;

    GeneratedLog(Random random) {
      this.random = random;
      for (int batchCount = 1 + random.nextInt(12); batchCount > 0; batchCount--) {
        long producerId = random.nextInt(3) - 1L;
        appendBatch(producerId);
        if (producerId >= 0 && random.nextBoolean()) {
          appendMarker(producerId);
        }
      }
      List.copyOf(openRecordsByProducer.keySet()).forEach(this::appendMarker);
      bytes.flip();
    }

    private void appendBatch(long producerId) {
      boolean isTransactional = producerId >= 0;
      MemoryRecordsBuilder builder =
          MemoryRecords.builder(
              ByteBuffer.allocate(1024),
              BatchHeader.SUPPORTED_FORMAT,
              Compression.of(CompressionType.forId(random.nextInt(5))).build(),
              TimestampType.CREATE_TIME,
              nextOffset,
              0,
              producerId,
              (short) 0,
              0,
              isTransactional,
              LEADER_EPOCH);
      Map<Long, String> records =
          isTransactional
              ? openRecordsByProducer.computeIfAbsent(producerId, _ -> new TreeMap<>())
              : recordsByOffset;
      for (int recordCount = 1 + random.nextInt(random.nextInt(10) == 0 ? 150 : 20);
          recordCount > 0;
          recordCount--) {
        byte[] value = generateBytes();
        builder.appendWithOffset(
            nextOffset,
            random.nextLong(1L << random.nextInt(50)),
            generateBytes(),
            value,
            random.nextBoolean() ? new Header[0] : new Header[] {new RecordHeader("h", value)});
        String suffix =
            value == null ? "!the record value is null" : "=" + new String(value, UTF_8);
        records.put(nextOffset, nextOffset + suffix);
        nextOffset++;
      }
      bytes.put(builder.build().buffer());
    }

    private void appendMarker(long producerId) {
      TreeMap<Long, String> records = openRecordsByProducer.remove(producerId);
      ControlRecordType type =
          random.nextBoolean() ? ControlRecordType.COMMIT : ControlRecordType.ABORT;
      if (type == ControlRecordType.COMMIT) {
        recordsByOffset.putAll(records);
      } else {
        abortsByMarkerOffset.put(
            nextOffset,
            new AbortedTransaction().setProducerId(producerId).setFirstOffset(records.firstKey()));
      }
      EndTransactionMarker marker = new EndTransactionMarker(type, 0);
      bytes.put(
          MemoryRecords.withEndTransactionMarker(
                  nextOffset++, 0, LEADER_EPOCH, producerId, (short) 0, marker)
              .buffer());
    }

    private byte[] generateBytes() {
      int length = random.nextInt(60) == 0 ? random.nextInt(70_000) : random.nextInt(150);
      byte[] result = new byte[length];
      int alphabetSize = random.nextBoolean() ? 1 : 256; // LZ4 stores random blocks uncompressed.
      for (int index = 0; index < length; index++) {
        result[index] = (byte) random.nextInt(alphabetSize);
      }
      return random.nextInt(10) == 0 ? null : result;
    }

    /**
     * Removes a range of committed records with the log cleaner's filter, which keeps each batch's
     * offsets.
     */
    void compactRecords() {
      List<Long> offsets = List.copyOf(recordsByOffset.keySet());
      long firstOffset = offsets.get(random.nextInt(offsets.size()));
      long lastOffset = firstOffset + random.nextInt(random.nextBoolean() ? 2 : 60);
      Set<Long> removedOffsets = recordsByOffset.subMap(firstOffset, lastOffset + 1).keySet();
      ByteBuffer compacted = ByteBuffer.allocate(bytes.capacity());
      MemoryRecords.readableRecords(bytes.duplicate())
          .filterTo(
              new RecordFilter(0, 0) {
                @Override
                protected BatchRetentionResult checkBatchRetention(RecordBatch batch) {
                  return new BatchRetentionResult(
                      batch.nextOffset() == nextOffset || random.nextBoolean()
                          ? BatchRetention.RETAIN_EMPTY
                          : BatchRetention.DELETE_EMPTY,
                      false);
                }

                @Override
                protected boolean shouldRetainRecord(RecordBatch batch, Record record) {
                  return !removedOffsets.contains(record.offset());
                }
              },
              compacted,
              BufferSupplier.NO_CACHING,
              Integer.MAX_VALUE);
      bytes.clear().put(compacted.flip()).flip();
      removedOffsets.clear();
    }

    BatchChunk fetchChunk(ReadPosition position, int maxBytes, DecompressionBuffer buffer) {
      PartitionData result = fetchBatches(position.getOffset(), maxBytes);
      ByteBuffer response = ((MemoryRecords) result.records()).buffer();
      return new BatchChunk(
          response,
          BatchRange.scanBatches(response, position, new AbortedTransactions(null)).lengthBytes(),
          result.abortedTransactions(),
          MEMORY.arrays,
          buffer);
    }

    /** Returns what a broker would answer: it starts at the batch that holds the offset. */
    PartitionData fetchBatches(long offset, int maxBytes) {
      ByteBuffer response = bytes.duplicate();
      int index = 0;
      while (BatchHeader.getNextOffset(bytes, index) <= offset) {
        index += BatchHeader.getBatchBytes(bytes, index);
      }
      int length = Math.max(maxBytes, BatchHeader.getBatchBytes(bytes, index));
      response.position(index).limit(Math.min(bytes.limit(), index + length));
      List<AbortedTransaction> aborts =
          abortsByMarkerOffset.entrySet().stream()
              .filter(entry -> entry.getKey() >= offset)
              .map(Map.Entry::getValue)
              .toList();
      return new PartitionData()
          .setRecords(MemoryRecords.readableRecords(response.slice()))
          .setAbortedTransactions(aborts);
    }
  }

  @Test
  void refusesFirstBatchThatOverlapsAnotherOne() {
    ReadPosition position = createPosition(0, Long.MAX_VALUE);
    BatchRange first =
        BatchRange.scanBatches(createBatch(0, "first"), position, new AbortedTransactions(null));
    position.advanceOffset(1, first.lastBatch());
    assertThat(
            BatchRange.scanBatches(createBatch(0, "first"), position, new AbortedTransactions(null))
                .nextOffset())
        .isEqualTo(2);
    position.advanceOffset(2, first.lastBatch());
    assertThatThrownBy(
            () ->
                BatchRange.scanBatches(
                    createBatch(1, "second"), position, new AbortedTransactions(null)))
        .hasMessageContaining("overlaps the previous batch");
  }

  private static ByteBuffer createBatch(long baseOffset, String value) {
    SimpleRecord record = new SimpleRecord(0, value.getBytes(UTF_8));
    return MemoryRecords.withRecords(baseOffset, Compression.NONE, record, record).buffer();
  }

  @Property(tries = 300, seed = "1")
  void returnsCommittedRecordsAcrossRefusalsEvictionsAndRefetches(@ForAll long seed) {
    Random random = new Random(seed);
    GeneratedLog log = new GeneratedLog(random);
    long endOffset = log.nextOffset - random.nextInt(2);
    ReadPosition position = createPosition(FIRST_OFFSET, endOffset);
    RecordCollector collector = new RecordCollector();
    DecompressionBuffer buffer = createBuffer();
    while (!position.isFinished()) {
      buffer.releaseMemory();
      BatchChunk chunk = log.fetchChunk(position, random.nextInt(20_000), buffer);
      do {
        if (random.nextInt(4) == 0) buffer.releaseMemory(); // An eviction.
        int previousCount = collector.records.size();
        int maxRecordCount = 1 + random.nextInt(30);
        collector.maxRecordCount = previousCount + random.nextInt(40);
        chunk.readRecords(
            position, maxRecordCount, RecordGroup.forBinary(new TextFormat()), collector);
        assertThat(collector.records).hasSizeLessThanOrEqualTo(previousCount + maxRecordCount);
        assertThat(collector.records)
            .hasSize(log.recordsByOffset.headMap(position.getOffset()).size());
      } while (!chunk.isExhausted() && random.nextInt(4) > 0);
      chunk.releaseMemory();
    }
    assertThat(collector.records)
        .isEqualTo(new ArrayList<>(log.recordsByOffset.headMap(endOffset).values()));
    assertThat(position.getOffset()).isEqualTo(endOffset);
  }

  @Property(tries = 500, seed = "4")
  void bothReadersHaltExactlyIfAnUnreadRecordWasCompacted(@ForAll long seed) {
    Random random = new Random(seed);
    GeneratedLog log = new GeneratedLog(random);
    Assume.that(!log.recordsByOffset.isEmpty());
    TreeMap<Long, String> originalRecords = new TreeMap<>(log.recordsByOffset);
    log.compactRecords();
    long startOffset =
        random.nextBoolean() ? FIRST_OFFSET : random.nextLong(FIRST_OFFSET, log.nextOffset);
    long endOffset =
        random.nextBoolean() ? log.nextOffset : random.nextLong(startOffset, log.nextOffset) + 1;
    Long missingOffset =
        originalRecords.subMap(startOffset, endOffset).keySet().stream()
            .filter(offset -> !log.recordsByOffset.containsKey(offset))
            .findFirst()
            .orElse(null);
    ReadPosition position = createPosition(startOffset, endOffset);
    RecordCollector collector = new RecordCollector();
    ThrowingCallable readDirectly =
        () -> {
          while (!position.isFinished()) {
            readChunk(
                log.fetchChunk(position, random.nextInt(20_000), createBuffer()),
                position,
                collector);
          }
        };
    List<ConsumerRecord<String, String>> polledRecords =
        log.recordsByOffset.tailMap(startOffset).keySet().stream()
            .map(offset -> new ConsumerRecord<>("topic", 0, offset, "", ""))
            .toList();
    ThrowingCallable verifyPoll =
        () ->
            new GapVerifier(start -> log.fetchBatches(start.offset(), random.nextInt(20_000)))
                .verifyRecords(
                    createPosition(startOffset, endOffset), polledRecords, log.nextOffset);
    for (ThrowingCallable read : List.of(readDirectly, readDirectly, verifyPoll)) {
      if (missingOffset == null) {
        assertThatCode(read).doesNotThrowAnyException();
      } else {
        KafkaSourceTest.assertHalts(read, "offset=" + missingOffset + " is missing");
      }
    }
    assertThat(position.getOffset())
        .isLessThanOrEqualTo(missingOffset == null ? endOffset : missingOffset);
    assertThat(collector.records)
        .containsExactlyElementsOf(
            originalRecords.subMap(startOffset, position.getOffset()).values());
  }

  @Property(tries = 200, seed = "2")
  void neverPassesBatchWithFlippedBit(@ForAll long seed) {
    Random random = new Random(seed);
    GeneratedLog log = new GeneratedLog(random);
    ReadPosition position = createPosition(FIRST_OFFSET, log.nextOffset);
    int index = random.nextInt(BatchHeader.PREFIX_BYTES, BatchHeader.getBatchBytes(log.bytes, 0));
    log.bytes.put(index, (byte) (log.bytes.get(index) ^ (1 << random.nextInt(8))));
    BatchChunk chunk = createChunk(log.bytes);
    RecordCollector collector = new RecordCollector();
    for (int attempt = 0; attempt < 2; attempt++) {
      assertThatThrownBy(() -> readChunk(chunk, position, collector))
          .isInstanceOf(JobHaltedException.class)
          .hasMessageContaining("is corrupt");
    }
    assertThat(collector.records).isEmpty();
    assertThat(position.getOffset()).isEqualTo(FIRST_OFFSET);
  }

  @Property(tries = 2_000, seed = "3")
  void malformedRecordsWithValidCrcHaltOrParse(@ForAll long seed) {
    Random random = new Random(seed);
    ByteBuffer batch = createBatch(CompressionType.forId(random.nextBoolean() ? 0 : 3), 8);
    int index = random.nextInt(BatchHeader.SIZE_BYTES, batch.limit());
    for (int count = random.nextInt(1, 6); count > 0 && index < batch.limit(); count--) {
      batch.put(index++, (byte) random.nextInt());
    }
    updateCrc(batch);
    ReadPosition position = createPosition(0, 3);
    try {
      readChunk(createChunk(batch), position, new RecordCollector());
      assertThat(position.isFinished()).isTrue();
    } catch (JobHaltedException exception) {
      assertThat(exception).hasMessageMatching(".*(offset=0 is corrupt|offset=[012] is missing).*");
    }
  }

  @Example
  void haltsIfRecordCountHidesRecords() {
    ByteBuffer batch = createBatch(CompressionType.NONE, 8);
    updateCrc(batch.putInt(DefaultRecordBatch.RECORDS_COUNT_OFFSET, 2));
    BatchChunk chunk = createChunk(batch);
    ReadPosition position = createPosition(0, 3);
    for (int attempt = 0; attempt < 2; attempt++) {
      assertThatThrownBy(() -> readChunk(chunk, position, new RecordCollector()))
          .hasMessageContaining("is corrupt");
    }
    assertThat(position.getOffset()).isEqualTo(2);
  }

  @Example
  void readsOffsetDeltasOfThreeBytes() {
    List<String> values = IntStream.range(0, 20_000).mapToObj(Integer::toString).toList();
    SimpleRecord[] records =
        values.stream()
            .map(value -> new SimpleRecord(value.getBytes(UTF_8)))
            .toArray(SimpleRecord[]::new);
    RecordCollector collector = new RecordCollector();
    readChunk(
        createChunk(MemoryRecords.withRecords(Compression.NONE, records).buffer()),
        createPosition(0, records.length),
        collector);
    assertThat(collector.records)
        .isEqualTo(values.stream().map(value -> value + "=" + value).toList());
  }

  @Example
  void refusesBatchBeyondTheDecompressedSizeLimit() {
    ByteBuffer batch = createBatch(CompressionType.LZ4, MEMORY.maxBatchBytes / 2);
    BatchChunk chunk = createChunk(batch);
    assertThatThrownBy(() -> readChunk(chunk, createPosition(0, 3), new RecordCollector()))
        .isInstanceOf(JobHaltedException.class)
        .hasMessageContaining("exceeds the limit of 8 MiB");
  }

  private static BatchChunk createChunk(ByteBuffer batches) {
    return new BatchChunk(batches, batches.limit(), null, MEMORY.arrays, createBuffer());
  }

  private static DecompressionBuffer createBuffer() {
    MemoryBudget budget = new MemoryBudget(MEMORY.maxBatchBytes);
    return new DecompressionBuffer(
        MEMORY, budget.new Lease(() -> {}, () -> {}), new Decompressor());
  }

  private static void readChunk(
      BatchChunk chunk, ReadPosition position, RecordCollector collector) {
    chunk.readRecords(
        position, Integer.MAX_VALUE, RecordGroup.forBinary(new TextFormat()), collector);
  }

  private static ByteBuffer createBatch(CompressionType type, int valueBytes) {
    SimpleRecord record = new SimpleRecord(new byte[4], new byte[valueBytes]);
    return MemoryRecords.withRecords(Compression.of(type).build(), record, record, record).buffer();
  }

  private static void updateCrc(ByteBuffer batch) {
    CRC32C crc = new CRC32C();
    crc.update(batch.duplicate().position(BatchHeader.ATTRIBUTES_INDEX));
    batch.putInt(DefaultRecordBatch.CRC_OFFSET, (int) crc.getValue());
  }

  private static ReadPosition createPosition(long offset, long endOffset) {
    return new ReadPosition(
        new KafkaPosition(
            TOPIC, 0, offset, BatchId.UNKNOWN, endOffset, LEADER_EPOCH, BatchId.UNKNOWN));
  }
}
