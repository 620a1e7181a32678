package dev.weir.connectors.kafka.sink.writer;

import dev.weir.api.sink.ChunkIterator;
import java.io.IOException;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/** Reads a shard's first chunks ahead, to learn whether it is large before its first batch. */
final class PrefetchedChunks implements ChunkIterator {
  private final ChunkIterator source;
  private final ArrayDeque<byte[]> chunks = new ArrayDeque<>();
  private boolean isSourceFinished;

  PrefetchedChunks(ChunkIterator source) {
    this.source = source;
  }

  /** Returns whether the chunks have more than {@code byteCount}. It precedes all other calls. */
  boolean exceedsBytes(int byteCount) throws IOException {
    for (long remainingBytes = byteCount; remainingBytes >= 0; ) {
      byte[] chunk = source.readChunk();
      if (chunk == null) {
        isSourceFinished = true;
        return false;
      }
      chunks.add(chunk);
      remainingBytes -= chunk.length;
    }
    return true;
  }

  @Override
  public byte @Nullable [] readChunk() throws IOException {
    return chunks.isEmpty() && !isSourceFinished ? source.readChunk() : chunks.poll();
  }
}
