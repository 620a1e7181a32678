package dev.weir.connectors.kafka.source;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/** The reusable memory of one reader's {@link BatchChunk}s. It never exceeds the peak in use. */
final class ChunkMemory {
  private final int arrayBytes;
  private final Queue<byte[]> freeArrays = new ConcurrentLinkedQueue<>();
  private final ArrayDeque<Decompressor> freeDecompressors = new ArrayDeque<>();

  ChunkMemory(int arrayBytes) {
    this.arrayBytes = arrayBytes;
  }

  /**
   * Returns an array of at least {@code sizeBytes}. The small ones of live input are not pooled.
   */
  byte[] acquireArray(int sizeBytes) {
    if (sizeBytes < arrayBytes / 4 || sizeBytes > arrayBytes) {
      return new byte[sizeBytes];
    }
    byte[] array = freeArrays.poll();
    return array != null ? array : new byte[arrayBytes];
  }

  void releaseArray(byte[] array) {
    if (array.length == arrayBytes) {
      freeArrays.add(array);
    }
  }

  void discardFreeArrays() {
    freeArrays.clear();
  }

  /** Returns the most recently used decompressor, whose array is cached. Task thread only. */
  Decompressor acquireDecompressor() {
    return freeDecompressors.isEmpty() ? new Decompressor() : freeDecompressors.pop();
  }

  void releaseDecompressor(Decompressor decompressor) {
    if (decompressor.isReusable()) {
      freeDecompressors.push(decompressor);
    }
  }
}
