package dev.weir.runtime.publish;

import dev.weir.api.sink.Shard;

/** Encoded rows of one shard. */
@SuppressWarnings("ArrayRecordComponent")
public record Chunk(Shard shard, byte[] bytes, int rowCount) {}
