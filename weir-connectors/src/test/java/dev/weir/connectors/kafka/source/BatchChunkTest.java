package dev.weir.connectors.kafka.source;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.api.JobHaltedException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.zip.CRC32C;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.message.FetchResponseData.AbortedTransaction;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.EndTransactionMarker;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.MemoryRecordsBuilder;
import org.apache.kafka.common.record.internal.SimpleRecord;

/** Checks the cursor against logs that the library's own writer has built. */
final class BatchChunkTest {
  private static final TopicIdentity TOPIC = new TopicIdentity("cluster", "topic", Uuid.ONE_UUID);
  private static final int LEADER_EPOCH = 3;

  /** A random log of plain and transactional batches, with gaps, and its committed records. */
  private static final class GeneratedLog {
    final ByteBuffer bytes = ByteBuffer.allocate(8 << 20);
    final TreeMap<Long, String> recordsByOffset = new TreeMap<>();
    final Map<Long, AbortedTransaction> abortsByMarkerOffset = new HashMap<>();
    long nextOffset = 1L << 33;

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
      for (int recordCount = 1 + random.nextInt(20); recordCount > 0; recordCount--) {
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
        nextOffset += recordCount > 1 && random.nextInt(10) == 0 ? 20_000 : 1;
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

    /** Returns what a broker would answer: it starts at the batch that holds the position. */
    BatchChunk fetchChunk(ReadPosition position, int maxBytes, ChunkMemory memory) {
      ByteBuffer response = bytes.duplicate();
      int index = 0;
      while (BatchHeader.getNextOffset(bytes, index) <= position.getOffset()) {
        index += BatchHeader.getBatchBytes(bytes, index);
      }
      int length = Math.max(maxBytes, BatchHeader.getBatchBytes(bytes, index));
      response.position(index).limit(Math.min(bytes.limit(), index + length));
      List<AbortedTransaction> aborts =
          abortsByMarkerOffset.entrySet().stream()
              .filter(entry -> entry.getKey() >= position.getOffset())
              .map(Map.Entry::getValue)
              .toList();
      return new BatchChunk(
          response, BatchRange.scanBatches(response, position).lengthBytes(), aborts, memory);
    }
  }

  @Property(tries = 300, seed = "1")
  void returnsCommittedRecordsAcrossRefusalsAndRefetches(@ForAll long seed) {
    Random random = new Random(seed);
    GeneratedLog log = new GeneratedLog(random);
    long endOffset = log.nextOffset - random.nextInt(2);
    ReadPosition position = createPosition(1L << 33, endOffset);
    RecordCollector collector = new RecordCollector();
    ChunkMemory memory = new ChunkMemory(4_096);
    while (!position.isFinished()) {
      BatchChunk chunk = log.fetchChunk(position, random.nextInt(20_000), memory);
      do {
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

  @Property(tries = 200, seed = "2")
  void neverPassesBatchWithFlippedBit(@ForAll long seed) {
    Random random = new Random(seed);
    GeneratedLog log = new GeneratedLog(random);
    ReadPosition position = createPosition(1L << 33, log.nextOffset);
    int index = random.nextInt(BatchHeader.PREFIX_BYTES, BatchHeader.getBatchBytes(log.bytes, 0));
    log.bytes.put(index, (byte) (log.bytes.get(index) ^ (1 << random.nextInt(8))));
    BatchChunk chunk = new BatchChunk(log.bytes, log.bytes.limit(), null, new ChunkMemory(1));
    RecordCollector collector = new RecordCollector();
    for (int attempt = 0; attempt < 2; attempt++) {
      assertThatThrownBy(() -> readChunk(chunk, position, collector))
          .isInstanceOf(JobHaltedException.class)
          .hasMessageContaining("is corrupt");
    }
    assertThat(collector.records).isEmpty();
    assertThat(position.getOffset()).isEqualTo(1L << 33);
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
      readChunk(
          new BatchChunk(batch, batch.limit(), null, new ChunkMemory(1)),
          position,
          new RecordCollector());
      assertThat(position.isFinished()).isTrue();
    } catch (JobHaltedException exception) {
      assertThat(exception).hasMessageContaining("offset=0 is corrupt");
    }
  }

  @Example
  void haltsIfRecordCountHidesRecords() {
    ByteBuffer batch = createBatch(CompressionType.NONE, 8);
    updateCrc(batch.putInt(DefaultRecordBatch.RECORDS_COUNT_OFFSET, 2));
    BatchChunk chunk = new BatchChunk(batch, batch.limit(), null, new ChunkMemory(1));
    ReadPosition position = createPosition(0, 3);
    for (int attempt = 0; attempt < 2; attempt++) {
      assertThatThrownBy(() -> readChunk(chunk, position, new RecordCollector()))
          .hasMessageContaining("is corrupt");
    }
    assertThat(position.getOffset()).isEqualTo(2);
  }

  @Example
  void refusesBatchBeyondTheDecompressedSizeLimit() {
    ByteBuffer batch = createBatch(CompressionType.LZ4, Decompressor.MAX_OUTPUT_BYTES / 2);
    BatchChunk chunk = new BatchChunk(batch, batch.limit(), null, new ChunkMemory(1));
    assertThatThrownBy(() -> readChunk(chunk, createPosition(0, 3), new RecordCollector()))
        .isInstanceOf(JobHaltedException.class)
        .hasMessageContaining("more than 128 MiB");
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
        new KafkaPosition(TOPIC, 0, offset, KafkaPosition.NO_EPOCH, endOffset, LEADER_EPOCH));
  }
}
