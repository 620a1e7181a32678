package dev.weir.runtime.exchange;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.api.codec.Codecs;
import dev.weir.state.KeyedStore;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class BatchFormatTest {
  /** Ignores {@code prefetchKeys}, the only call that a reader makes. */
  private static final KeyedStore STORE =
      (KeyedStore)
          Proxy.newProxyInstance(
              KeyedStore.class.getClassLoader(),
              new Class<?>[] {KeyedStore.class},
              (_, _, _) -> null);

  /** Steps on both sides of the limits of the header's fields. */
  private static final long[] STEPS = {0, 1, 1, 1, -1, 8191, 8192, 16_383, 16_384, Long.MAX_VALUE};

  private record Entry(int partition, long offset, long watermark, String key, String value) {}

  @Property(seed = "1", tries = 200)
  void readsBackEveryRecordWithItsKeyAndPosition(@ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    BatchReader reader = new BatchReader(false);
    Entry previous = new Entry(RecordPosition.NONE, RecordPosition.NONE, Long.MIN_VALUE, "", "");
    for (int batchIndex = 0; batchIndex < 3; batchIndex++) {
      List<Entry> entries = new ArrayList<>();
      for (int count = 1 + random.nextInt(700); count > 0; count--) {
        previous =
            new Entry(
                random.nextInt(10) == 0 ? random.nextInt(-1, 3) : previous.partition(),
                previous.offset() + STEPS[random.nextInt(STEPS.length)],
                previous.watermark() + STEPS[random.nextInt(STEPS.length)],
                random.nextInt(100) == 0
                    ? "k".repeat(KeyedStore.MAX_KEY_BYTES)
                    : Long.toString(random.nextLong()).substring(0, random.nextInt(10)),
                "é".repeat(random.nextInt(20)));
        entries.add(previous);
      }
      reader.openBatch(writeBatch(entries));
      assertThat(readEntries(reader)).isEqualTo(entries);
    }
  }

  @Example
  void refusesAnOversizedKeyOrRecord() {
    String longKey = "k".repeat(KeyedStore.MAX_KEY_BYTES + 1);
    assertThatThrownBy(() -> writeBatch(List.of(new Entry(0, 0, 0, longKey, ""))))
        .hasMessageContaining("The key has 4097 bytes");
    assertThatThrownBy(() -> writeBatch(List.of(new Entry(0, 0, 0, "", "v".repeat(16 << 20)))))
        .hasMessageContaining("less than 16 MiB");
  }

  @Example
  void detectsACodecThatReadsAnotherLengthThanWasWritten() {
    BatchReader reader = new BatchReader(false);
    reader.openBatch(writeBatch(List.of(new Entry(0, 0, 0, "key", "more than eight bytes"))));
    reader.readGroup(STORE);
    Codecs.LONG.readValue(reader.openRecord(0, new RecordPosition()));
    assertThatThrownBy(() -> reader.closeRecord(0, Codecs.LONG))
        .hasMessageContaining("did not read exactly");
  }

  /** Returns a batch in the middle of an array, as in a frame. */
  private static ExchangeMessage.Batch writeBatch(List<Entry> entries) {
    BatchWriter writer = new BatchWriter(0, new byte[16]);
    RecordPosition position = new RecordPosition();
    for (Entry entry : entries) {
      position.moveTo(entry.partition(), entry.offset(), entry.watermark());
      byte[] key = entry.key().getBytes(UTF_8);
      writer.beginRecord(position);
      writer.getOutput().writeBytes(key, 0, key.length);
      Codecs.STRING.writeValue(entry.value(), writer.getOutput());
      writer.endRecord(key.length);
    }
    int length = writer.getLength();
    byte[] frame = new byte[length + 10];
    System.arraycopy(writer.getArray(), 0, frame, 5, length);
    return new ExchangeMessage.Batch(0, frame, 5, length);
  }

  private static List<Entry> readEntries(BatchReader reader) {
    List<Entry> entries = new ArrayList<>();
    RecordPosition position = new RecordPosition();
    while (reader.hasRecords()) {
      int count = reader.readGroup(STORE);
      for (int index = 0; index < count; index++) {
        String value = Codecs.STRING.readValue(reader.openRecord(index, position));
        reader.closeRecord(index, Codecs.STRING);
        String key = UTF_8.decode(reader.getKey(index)).toString();
        entries.add(new Entry(position.partition, position.offset, position.watermark, key, value));
      }
    }
    return entries;
  }
}
