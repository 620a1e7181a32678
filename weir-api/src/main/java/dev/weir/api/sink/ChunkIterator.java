package dev.weir.api.sink;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Loads the chunks of one shard. */
@FunctionalInterface
public interface ChunkIterator {
  /** Returns the next chunk, which the caller may change, or null after the last. */
  byte @Nullable [] readChunk() throws IOException;
}
