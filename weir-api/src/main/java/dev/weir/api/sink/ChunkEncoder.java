package dev.weir.api.sink;

/**
 * Encodes rows of one shard into chunks, in the form that is cheapest to publish. Chunks are
 * stored, so the sink versions their format.
 */
public interface ChunkEncoder<T> {
  void appendRow(T row);

  /** Returns the bytes buffered since the last chunk, before compression. */
  int getBufferedByteCount();

  /**
   * Returns the buffered rows, of which there is at least one, as a chunk, and starts a new one.
   */
  byte[] finishChunk();
}
