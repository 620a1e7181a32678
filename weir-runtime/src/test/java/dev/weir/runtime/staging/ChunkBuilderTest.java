package dev.weir.runtime.staging;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.api.sink.OutputSchema;
import dev.weir.api.sink.RowFormat;
import dev.weir.api.sink.Shard;
import dev.weir.api.sink.Sink;
import dev.weir.runtime.publish.Chunk;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ChunkBuilderTest {
  private static final int SHARD_COUNT = 32;
  private static final RowFormat<Long> FORMAT = new RowFormat<Long>().withLong("id", id -> id);
  private static final Sink UNUSED_SINK =
      (Sink)
          Proxy.newProxyInstance(
              Sink.class.getClassLoader(), new Class<?>[] {Sink.class}, (_, _, _) -> null);

  @Test
  void gathersOnlyFewRowsWithoutKey() {
    assertThat(listShardIndexes(List.of(), 100)).containsExactly(0, 8, 16, 24);
    assertThat(listShardIndexes(List.of(), 100_000)).hasSize(SHARD_COUNT);
    assertThat(listShardIndexes(List.of("id"), 100)).hasSize(SHARD_COUNT);
  }

  /** Returns the shards in use if each shard's task has one chunk of {@code byteCount}. */
  private static List<Integer> listShardIndexes(List<String> keyNames, int byteCount) {
    OutputSchema<Long> schema =
        new OutputSchema<>("rows", FORMAT, FORMAT.findColumns(keyNames), false);
    return IntStream.range(0, SHARD_COUNT)
        .mapToObj(
            index ->
                new ChunkBuilder<>(UNUSED_SINK::createEncoder, schema, 1, SHARD_COUNT, index)
                    .gatherSparseChunks(
                        List.of(new Chunk(new Shard("rows", index), new byte[byteCount], 1))))
        .map(chunks -> chunks.getFirst().shard().index())
        .distinct()
        .toList();
  }
}
