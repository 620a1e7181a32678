package dev.weir.runtime.staging;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.api.codec.ByteArrayOutput;
import dev.weir.api.sink.ChunkIterator;
import dev.weir.api.sink.OutputSchema;
import dev.weir.api.sink.RowFormat;
import dev.weir.api.sink.Shard;
import dev.weir.runtime.checkpoint.StagedPart;
import dev.weir.runtime.concurrent.Retrier;
import dev.weir.runtime.platform.ThreadScheduler;
import dev.weir.runtime.publish.Chunk;
import dev.weir.runtime.publish.RowConverter.Combination;
import dev.weir.runtime.publish.StagedOutput;
import dev.weir.runtime.spill.BufferBudget;
import dev.weir.runtime.spill.SpillFixture;
import dev.weir.runtime.spill.SpillStore;
import dev.weir.state.storage.ObjectNames;
import dev.weir.state.storage.ObjectStore;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Combines a range whose keys exceed the heap many times, while the store refuses writes. */
class StagedRowConverterTest {
  private static final int KEY_COUNT = 5000;
  private static final int CHECKPOINT_COUNT = 3;
  private static final Shard SHARD = new Shard("rows", 0);

  record Row(long key, long version) {}

  private static final RowFormat<Row> FORMAT =
      new RowFormat<Row>().withLong("key", Row::key).withLong("version", Row::version);

  private final UpsertCodec<Row> codec =
      new UpsertCodec<>(
          new OutputSchema<>("rows", FORMAT, FORMAT.findColumns(List.of("key")), true));

  @AutoClose private final ThreadScheduler scheduler = new ThreadScheduler(1);
  @AutoClose private final SpillFixture objects = new SpillFixture();
  private final AtomicInteger stagedReadCount = new AtomicInteger();
  private final List<StagedPart> parts = new ArrayList<>();
  private final StagedRowConverter converter;
  private int remainingRefusalCount;

  StagedRowConverterTest() throws IOException {
    ObjectStore store = createRefusingStore();
    Retrier retrier = new Retrier(scheduler);
    BufferBudget budget = new BufferBudget(32 << 10);
    StagedOutput output = new StagedOutput(store, retrier, budget, (_, _, _) -> {});
    converter =
        new StagedRowConverter(
            output,
            new SpillStore(store, retrier, budget, new ObjectNames.Namer(1, "test"), 0),
            scheduler);
    for (int checkpoint = 1; checkpoint <= CHECKPOINT_COUNT; checkpoint++) {
      RowChunkEncoder<Row> encoder = new RowChunkEncoder<>(codec, null);
      for (int key = 0; key < KEY_COUNT; key++) encoder.appendRow(new Row(key, checkpoint));
      String name = ObjectNames.createName(checkpoint, 1, "bundle");
      parts.addAll(
          output.storeChunks(
              () -> name,
              new ArrayList<>(List.of(new Chunk(SHARD, encoder.finishChunk(), KEY_COUNT)))));
    }
  }

  @Test
  void asksForShorterRangeAfterAFewPasses() throws IOException {
    remainingRefusalCount = Integer.MAX_VALUE;

    assertThat(converter.combineParts(parts, CHECKPOINT_COUNT, true)).isEmpty();
    assertThat(stagedReadCount).hasValueLessThanOrEqualTo(5 * CHECKPOINT_COUNT);
  }

  @Test
  void storesFixedRangeOnceTheStoreAcceptsWritesAgain() throws IOException {
    remainingRefusalCount = 2;

    Combination result = converter.combineParts(parts, CHECKPOINT_COUNT, false).orElseThrow();

    assertThat(result.unstoredRowCounts()).isEmpty();
    assertThat(stagedReadCount).hasValueLessThanOrEqualTo(11 * CHECKPOINT_COUNT);
    assertLastRows(
        converter
            .stagedOutput()
            .openReader(result.parts(), 1, scheduler)
            .openChunks(result.parts()));
  }

  @Test
  void combinesFixedRangeWithoutAnyWrite() throws IOException {
    remainingRefusalCount = Integer.MAX_VALUE;

    assertThat(converter.combineParts(parts, CHECKPOINT_COUNT, false))
        .contains(new Combination(List.of(), Map.of(SHARD, (long) KEY_COUNT)));
    assertLastRows(converter.readLastRows(parts));
  }

  private void assertLastRows(ChunkIterator chunks) throws IOException {
    List<Long> keys = new ArrayList<>();
    ByteArrayOutput rows = new ByteArrayOutput(0);
    for (byte[] chunk = chunks.readChunk(); chunk != null; chunk = chunks.readChunk()) {
      RowChunkEncoder.readRows(chunk, rows);
      for (int offset = 0;
          offset < rows.getLength();
          offset += UpsertCodec.getRowLength(rows.getArray(), offset)) {
        long[] numbers = codec.decodeRow(rows.getArray(), offset, codec.createDecodedRow()).numbers;
        assertThat(numbers[1]).isEqualTo(CHECKPOINT_COUNT);
        keys.add(numbers[0]);
      }
    }
    assertThat(keys.stream().sorted().toList())
        .isEqualTo(LongStream.range(0, KEY_COUNT).boxed().toList());
  }

  private ObjectStore createRefusingStore() {
    return (ObjectStore)
        Proxy.newProxyInstance(
            ObjectStore.class.getClassLoader(),
            new Class<?>[] {ObjectStore.class},
            (_, method, arguments) -> {
              if (method.getName().equals("deleteObjects")) return null;
              if (method.getName().equals("uploadObject") && remainingRefusalCount-- > 0)
                throw new IOException("No space left on device");
              if (method.getName().equals("getRange") && arguments[0].toString().contains("bundle"))
                stagedReadCount.incrementAndGet();
              synchronized (objects) {
                return method.invoke(objects, arguments);
              }
            });
  }
}
