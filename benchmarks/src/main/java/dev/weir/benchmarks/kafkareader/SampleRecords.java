package dev.weir.benchmarks.kafkareader;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.weir.api.source.FieldValues;
import dev.weir.api.source.InputFormat;
import dev.weir.api.source.InvalidRecordException;
import dev.weir.connectors.kafka.KafkaLocation;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/**
 * Records with the size and entropy of meter readings: a 13-byte key, and a 29-byte binary or a
 * JSON value. Each decodes, without allocation, to its offset modulo 128.
 */
final class SampleRecords implements InputFormat<Integer> {
  static final int SEQUENCE_MODULUS = 128;

  /** Appends records to all partitions in turn; a {@code recordsPerSecond} of 0 is unlimited. */
  static void appendRecords(
      KafkaLocation location, boolean isJson, long recordCount, long recordsPerSecond)
      throws InterruptedException {
    Map<String, Object> properties =
        Map.of(
            "bootstrap.servers",
            location.getBootstrapServers(),
            "compression.type",
            "lz4",
            "batch.size",
            64 << 10,
            "linger.ms",
            recordsPerSecond == 0 ? 1_000 : 20,
            "max.in.flight.requests.per.connection",
            1,
            "enable.metrics.push",
            false);
    SplittableRandom random = new SplittableRandom(1);
    try (KafkaProducer<byte[], byte[]> producer =
        new KafkaProducer<>(properties, new ByteArraySerializer(), new ByteArraySerializer())) {
      int partitionCount = producer.partitionsFor(location.name()).size();
      long startNanos = System.nanoTime();
      for (long index = 0; index < recordCount; index++) {
        while (recordsPerSecond > 0
            && index > (System.nanoTime() - startNanos) * 1e-9 * recordsPerSecond) {
          Thread.sleep(1);
        }
        int meterId = random.nextInt(1_000_000);
        long slotStart = 1_800_000_000_000L + index / 1_000_000 * 15_000;
        long receivedAt = slotStart + 15_000 + random.nextInt(2_000);
        long energy =
            random.nextLong(64) * SEQUENCE_MODULUS + index / partitionCount % SEQUENCE_MODULUS;
        byte[] value =
            isJson
                ? ("{\"meter_id\":%d,\"feeder_id\":%d,\"slot_start\":%d,\"received_at\":%d,"
                        + "\"energy_milliwh\":%d}")
                    .formatted(meterId, meterId / 200, slotStart, receivedAt, energy)
                    .getBytes(UTF_8)
                : ByteBuffer.allocate(29)
                    .put((byte) 8)
                    .putInt(meterId)
                    .putInt(meterId / 200)
                    .putLong(slotStart)
                    .putLong(receivedAt)
                    .putInt((int) energy)
                    .array();
        byte[] key = ("meter-" + (1_000_000 + meterId)).getBytes(UTF_8);
        var _ =
            producer.send(
                new ProducerRecord<>(location.name(), (int) (index % partitionCount), key, value));
      }
    }
  }

  @Override
  public List<String> getFieldNames() {
    return List.of("meter_id", "feeder_id", "slot_start", "received_at", "energy_milliwh");
  }

  @Override
  public Integer decodeFields(FieldValues fields) throws InvalidRecordException {
    long sum = fields.getLong(0) + fields.getLong(1) + fields.getLong(2) + fields.getLong(3);
    return sum < 0 ? -1 : (int) (fields.getLong(4) % SEQUENCE_MODULUS);
  }

  @Override
  public Optional<String> getBinaryFormatName() {
    return Optional.of("binary");
  }

  @Override
  public Integer decodeBinary(byte[] bytes, int offset, int length) {
    return bytes[offset + length - 1] & (SEQUENCE_MODULUS - 1);
  }
}
