package dev.weir.runtime.publish;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.api.sink.ChunkIterator;
import dev.weir.api.sink.Shard;
import dev.weir.runtime.checkpoint.StagedPart;
import dev.weir.runtime.concurrent.ParallelCalls;
import dev.weir.runtime.concurrent.Retrier;
import dev.weir.runtime.platform.ThreadScheduler;
import dev.weir.runtime.spill.BufferBudget;
import dev.weir.runtime.spill.SpillFixture;
import dev.weir.state.storage.ObjectNames;
import dev.weir.state.storage.ObjectStore;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PartReaderTest {
  private static final int SHARD_COUNT = 64;
  private static final int OBJECT_COUNT = 50;
  private static final int CHUNK_BYTES = 96;

  @AutoClose private final ThreadScheduler scheduler = new ThreadScheduler(1);
  @AutoClose private final SpillFixture objects = new SpillFixture();
  private final AtomicInteger requestCount = new AtomicInteger();
  private final AtomicLong readBytes = new AtomicLong();
  private final BufferBudget budget = new BufferBudget(64 << 20);
  private final StagedOutput output =
      new StagedOutput(createCountingStore(), new Retrier(scheduler), budget, (_, _, _) -> {});
  private final List<StagedPart> parts = new ArrayList<>();
  private int failurePeriod = Integer.MAX_VALUE;

  PartReaderTest() throws IOException {
    for (int index = 0; index < OBJECT_COUNT; index++) {
      List<Chunk> chunks = new ArrayList<>();
      for (int shard = 0; shard < SHARD_COUNT; shard++)
        chunks.add(new Chunk(new Shard("rows", shard), createChunk(shard, index), 1));
      String name = ObjectNames.createName(index, 1, "rows");
      parts.addAll(output.storeChunks(() -> name, chunks));
    }
    parts.sort(Comparator.comparingInt(part -> part.shard().index()));
  }

  @Test
  void readsSmallPartsOfOneObjectWithOneRequest() throws IOException {
    PartReader reader = output.openReader(parts, 1, scheduler);
    for (int shard = 0; shard < SHARD_COUNT; shard++) checkShard(reader, shard);

    assertThat(requestCount).hasValue(OBJECT_COUNT);
  }

  @Test
  void readsAtMostOneObjectsSizeAhead() throws IOException {
    budget.setLimitBytes(32 << 10);
    PartReader reader = output.openReader(parts, 1, scheduler);
    for (int shard = 0; shard < SHARD_COUNT; shard++) {
      checkShard(reader, shard);
      long consumedBytes = StagedPart.countBytes(parts.subList(0, (shard + 1) * OBJECT_COUNT));
      assertThat(readBytes.get()).isBetween(consumedBytes, consumedBytes + output.getObjectBytes());
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1 << 10, 1 << 20, 64 << 20})
  void givesEachOfSeveralThreadsItsRowsThroughFailedReads(int limitBytes) throws Exception {
    budget.setLimitBytes(limitBytes);
    failurePeriod = 47;
    PartReader reader = output.openReader(parts, 8, scheduler);
    List<Callable<Integer>> calls =
        IntStream.range(0, SHARD_COUNT)
            .<Callable<Integer>>mapToObj(shard -> () -> checkShard(reader, shard))
            .toList();

    assertThat(ParallelCalls.runCalls(8, calls)).hasSize(SHARD_COUNT);
  }

  private int checkShard(PartReader reader, int shard) throws IOException {
    ChunkIterator chunks =
        reader.openChunks(parts.subList(shard * OBJECT_COUNT, (shard + 1) * OBJECT_COUNT));
    for (int index = 0; index < OBJECT_COUNT; index++)
      assertThat(chunks.readChunk()).isEqualTo(createChunk(shard, index));
    assertThat(chunks.readChunk()).isNull();
    return shard;
  }

  private static byte[] createChunk(int shard, int index) {
    return ByteBuffer.allocate(CHUNK_BYTES).putInt(shard).putInt(index).array();
  }

  private ObjectStore createCountingStore() {
    return (ObjectStore)
        Proxy.newProxyInstance(
            ObjectStore.class.getClassLoader(),
            new Class<?>[] {ObjectStore.class},
            (_, method, arguments) -> {
              if (method.getName().equals("getRange")) {
                if (requestCount.incrementAndGet() % failurePeriod == 0)
                  throw new IOException("A failed read");
                readBytes.addAndGet((int) arguments[2]);
              }
              return method.invoke(objects, arguments);
            });
  }
}
