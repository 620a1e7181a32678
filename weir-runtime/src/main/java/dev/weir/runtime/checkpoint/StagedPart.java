package dev.weir.runtime.checkpoint;

import dev.weir.api.sink.Shard;
import java.util.Collection;

/**
 * Consecutive chunks of one shard within a stored object. Each chunk follows its 4-byte big-endian
 * length.
 */
public record StagedPart(
    Shard shard, String object, int offset, int length, int checksum, long rowCount) {
  public static long countBytes(Collection<StagedPart> parts) {
    return parts.stream().mapToLong(StagedPart::length).sum();
  }

  public StagedPart withShard(Shard newShard) {
    return new StagedPart(newShard, object, offset, length, checksum, rowCount);
  }

  public StagedPart withObject(String name) {
    return new StagedPart(shard, name, offset, length, checksum, rowCount);
  }
}
