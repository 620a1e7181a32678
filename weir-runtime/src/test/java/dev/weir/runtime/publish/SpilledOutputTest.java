package dev.weir.runtime.publish;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.api.sink.ChunkIterator;
import dev.weir.api.sink.Shard;
import dev.weir.runtime.checkpoint.StagedPart;
import dev.weir.runtime.concurrent.Retrier;
import dev.weir.runtime.platform.ThreadScheduler;
import dev.weir.runtime.spill.BufferBudget;
import dev.weir.runtime.storage.DirectoryObjectStore;
import dev.weir.state.storage.ObjectNames;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SpilledOutputTest {
  private static final int SHARD_COUNT = 128;
  private static final int CHUNK_COUNT = 128_000;
  private static final int CHUNK_BYTES = 100;

  /** Each task spills one small chunk at a time, to all shards in turn. */
  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void keepsFewPartsAndTheOrderOfEachTask(int taskCount, @TempDir Path directory) throws Exception {
    try (ThreadScheduler scheduler = new ThreadScheduler(1);
        DirectoryObjectStore objects = new DirectoryObjectStore(directory);
        ExecutorService executor = Executors.newFixedThreadPool(taskCount)) {
      StagedOutput output =
          new StagedOutput(
              objects, new Retrier(scheduler), new BufferBudget(2 << 20), (_, _, _) -> {});
      SpilledOutput spilled = output.getSpilledOutput(1);
      AtomicInteger nameCount = new AtomicInteger();
      Supplier<String> names =
          () -> ObjectNames.createName(1, 1, "rows-" + nameCount.incrementAndGet());
      List<Callable<Boolean>> tasks = new ArrayList<>();
      for (int index = 0; index < taskCount; index++) {
        int task = index;
        tasks.add(
            () -> {
              for (int row = 0; row < CHUNK_COUNT / taskCount; row++) {
                byte[] bytes = ByteBuffer.allocate(CHUNK_BYTES).putInt(task).putInt(row).array();
                Chunk chunk = new Chunk(new Shard("rows", row % SHARD_COUNT), bytes, 1);
                spilled.spillChunks(names, new ArrayList<>(List.of(chunk)));
              }
              return true;
            });
      }
      for (Future<Boolean> result : executor.invokeAll(tasks)) result.get();

      List<StagedPart> parts = spilled.listParts();
      List<Chunk> pool = spilled.takePool();
      // The pool alone would leave over 22,000.
      assertThat(parts).hasSizeLessThan(8000);
      assertThat(parts.stream().mapToLong(StagedPart::rowCount).sum() + pool.size())
          .isEqualTo(CHUNK_COUNT);
      for (int index = 0; index < SHARD_COUNT; index++) {
        int[] nextRows = new int[taskCount];
        for (ByteBuffer row : readShard(output, parts, pool, new Shard("rows", index)))
          assertThat(row.getInt(Integer.BYTES))
              .isEqualTo(index + SHARD_COUNT * nextRows[row.getInt(0)]++);
        assertThat(nextRows).containsOnly(CHUNK_COUNT / taskCount / SHARD_COUNT);
      }
    }
  }

  private static List<ByteBuffer> readShard(
      StagedOutput output, List<StagedPart> parts, List<Chunk> pool, Shard shard)
      throws IOException {
    List<ByteBuffer> rows = new ArrayList<>();
    ChunkIterator chunks =
        StagedOutput.iterateChunks(
            parts.stream().filter(part -> part.shard().equals(shard)).toList(),
            part -> output.loadParts(List.of(part)).getFirst());
    for (byte[] bytes = chunks.readChunk(); bytes != null; bytes = chunks.readChunk())
      rows.add(ByteBuffer.wrap(bytes));
    pool.stream()
        .filter(chunk -> chunk.shard().equals(shard))
        .forEach(chunk -> rows.add(ByteBuffer.wrap(chunk.bytes())));
    return rows;
  }
}
