package dev.weir.runtime.publish;

import dev.weir.api.sink.Shard;
import java.util.List;

/** Encoded rows of one shard. */
@SuppressWarnings("ArrayRecordComponent")
public record Chunk(Shard shard, byte[] bytes, int rowCount) {
  public static long countBytes(List<Chunk> chunks) {
    return chunks.stream().mapToLong(chunk -> chunk.bytes().length).sum();
  }
}
