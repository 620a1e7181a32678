package dev.weir.runtime.imports;

import java.nio.file.Path;

/**
 * What one process of an import may use.
 *
 * @param threadMemoryBytes about the most heap, and the most native memory, of each thread
 */
public record ImportResources(int threadCount, long threadMemoryBytes, Path temporaryDirectory) {
  /** The state memory from which a store writes tables of the full size. */
  private static final long MAX_THREAD_MEMORY_BYTES = 512 << 20;

  /** Divides this process's heap among the threads. */
  public static ImportResources deriveFromHeap(int threadCount, Path temporaryDirectory) {
    long threadBytes = Runtime.getRuntime().maxMemory() / 2 / threadCount;
    return new ImportResources(
        threadCount, Math.min(MAX_THREAD_MEMORY_BYTES, threadBytes), temporaryDirectory);
  }

  /** A buffer's arrays, and those of its copy, take up to six times its content. */
  int getBufferBytes() {
    return (int) (threadMemoryBytes / 8);
  }
}
