package dev.weir.runtime.staging;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.api.codec.ByteArrayInput;
import dev.weir.api.codec.ByteArrayOutput;
import dev.weir.api.sink.ChunkEncoder;
import dev.weir.api.sink.Column;
import dev.weir.api.sink.OutputSchema;
import dev.weir.api.sink.RowFormat;
import dev.weir.api.sink.Sink;
import dev.weir.runtime.checkpoint.StagedPart;
import dev.weir.runtime.concurrent.Retrier;
import dev.weir.runtime.exchange.RecordPosition;
import dev.weir.runtime.platform.ThreadScheduler;
import dev.weir.runtime.publish.SpilledOutput;
import dev.weir.runtime.publish.StagedOutput;
import dev.weir.runtime.spill.SpillFixture;
import dev.weir.runtime.spill.SpillStore;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class StagedUpsertsTest {
  private static final int KEY_COUNT = 1000;
  private static final RowFormat<Row> FORMAT = RowFormat.forRecord(Row.class);

  record Row(long key, long period, long version, String text) {}

  /** One task's stager of the checkpoint 1. */
  private static final class Fixture implements AutoCloseable {
    final RecordPosition position = new RecordPosition();
    final SpillFixture objects = new SpillFixture();
    final ThreadScheduler scheduler = new ThreadScheduler(1);
    final StagedOutput output;
    final OutputStager<Row> stager;
    int encodedRowCount;

    Fixture(long limitBytes) {
      SpillStore spills = objects.createStore(limitBytes);
      output =
          new StagedOutput(objects, new Retrier(scheduler), spills.getBudget(), (_, _, _) -> {});
      Sink sink =
          (Sink)
              Proxy.newProxyInstance(
                  Sink.class.getClassLoader(),
                  new Class<?>[] {Sink.class},
                  (_, _, arguments) -> createEncoder((OutputSchema<?>) arguments[0]));
      IntakeGate gate = new IntakeGate(Long.MAX_VALUE, () -> {});
      stager =
          new OutputStager<>(
              new StagingContext(
                  sink::createEncoder, Map.of("rows", 1), 1, 1, gate, spills, output),
              new OutputSchema<>(
                  "rows", FORMAT, FORMAT.findColumns(List.of("key", "period")), true),
              0,
              position);
    }

    private <T> ChunkEncoder<T> createEncoder(OutputSchema<T> schema) {
      ByteArrayOutput bytes = new ByteArrayOutput(0);
      return new ChunkEncoder<>() {
        @Override
        public void appendRow(T row) {
          encodedRowCount++;
          for (Column<T> column : schema.format().columns()) {
            if (column instanceof Column.OfString<T> text)
              bytes.writeString(text.getter().apply(row));
            else bytes.writeLong(((Column.OfLong<T>) column).getter().applyAsLong(row));
          }
        }

        @Override
        public int getBufferedByteCount() {
          return bytes.getLength();
        }

        @Override
        public byte[] finishChunk() {
          byte[] chunk = bytes.toByteArray();
          bytes.truncateTo(0);
          return chunk;
        }
      };
    }

    void passBarrier() {
      stager.beginBarrier();
      stager.closeRows();
      position.isBehindBarrier = true;
    }

    List<Row> finishRows() throws IOException {
      List<Row> rows = new ArrayList<>();
      stager.detachRows().get().chunks().forEach(chunk -> decodeRows(chunk.bytes(), rows));
      SpilledOutput spilled = output.getSpilledOutput(1);
      spilled.takePool().forEach(chunk -> decodeRows(chunk.bytes(), rows));
      for (StagedPart part : spilled.listParts()) {
        ByteBuffer chunks = StagedOutput.readPart(objects, part);
        while (chunks.hasRemaining()) {
          byte[] bytes = new byte[chunks.getInt()];
          chunks.get(bytes);
          decodeRows(bytes, rows);
        }
      }
      return rows;
    }

    private static void decodeRows(byte[] bytes, List<Row> rows) {
      ByteArrayInput input = new ByteArrayInput(bytes);
      while (input.getPosition() < bytes.length)
        rows.add(new Row(input.readLong(), input.readLong(), input.readLong(), input.readString()));
    }

    @Override
    public void close() {
      objects.close();
      scheduler.close();
    }
  }

  /**
   * With the smaller limits, the table, the chunks or both spill, before or among the callbacks.
   */
  @Property(seed = "1", tries = 150)
  void stagesOnlyTheLastRowOfEachKey(@ForAll long seed) throws IOException {
    SplittableRandom random = new SplittableRandom(seed);
    Map<List<Long>, Row> expectedRows = new HashMap<>();
    try (Fixture fixture = new Fixture(16 << 10 << random.nextInt(6))) {
      for (int count = (1 << random.nextInt(12)) - 1; count > 0; count--)
        emitRow(random.nextInt(KEY_COUNT), random, fixture, expectedRows);
      fixture.passBarrier();
      int singleRowOdds = 1 << random.nextInt(8);
      for (int key = 0; key < KEY_COUNT; key++) {
        fixture.position.callbackCount++;
        for (int count = random.nextInt(singleRowOdds) > 0 ? 1 : random.nextInt(4);
            count > 0;
            count--) emitRow(key, random, fixture, expectedRows);
      }

      for (Row row : fixture.finishRows())
        assertThat(row).isEqualTo(expectedRows.remove(List.of(row.key(), row.period())));
      assertThat(expectedRows).isEmpty();
    }
  }

  @Example
  void encodesCallbackRowsAtOnceAndWithinTheHeapLimit() throws IOException {
    try (Fixture fixture = new Fixture(64 << 10)) {
      fixture.stager.processRecord(new Row(0, 1, 0, ""));
      fixture.passBarrier();
      for (int key = 0; key < 10 * KEY_COUNT; key++) {
        fixture.position.callbackCount++;
        fixture.stager.processRecord(new Row(key, 0, 0, "x".repeat(100)));
        assertThat(fixture.encodedRowCount).isEqualTo(key);
      }

      assertThat(fixture.objects.getContents().stream().mapToInt(bytes -> bytes.length).sum())
          .isGreaterThan(1_000_000);
      assertThat(fixture.finishRows()).hasSize(10 * KEY_COUNT + 1);
    }
  }

  private static void emitRow(
      long key, SplittableRandom random, Fixture fixture, Map<List<Long>, Row> expectedRows) {
    String text = "x".repeat(random.nextInt(500) == 0 ? 5000 : random.nextInt(40));
    Row row = new Row(key, random.nextInt(2), random.nextLong(), text);
    fixture.stager.processRecord(row);
    expectedRows.put(List.of(key, row.period()), row);
  }
}
