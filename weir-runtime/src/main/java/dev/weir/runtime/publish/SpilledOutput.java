package dev.weir.runtime.publish;

import dev.weir.runtime.checkpoint.StagedPart;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The rows that all tasks of one worker spill for one checkpoint. Thread-safe, and holds no lock
 * during a request.
 *
 * <p>Each {@link StagedPart} stays on the heap, and is listed in the manifest, so parts must be
 * large. Spills are therefore pooled into full objects. If those have many shards, and so small
 * parts, consecutive ones are merged in levels.
 *
 * <p>Invariant: each shard's rows are in the order of their spills, through the runs and then the
 * pool.
 */
public final class SpilledOutput {
  /** The heap that a {@link Chunk} takes besides its bytes. */
  private static final int CHUNK_OVERHEAD_BYTES = 80;

  private static final int MIN_MERGED_PART_COUNT = 512;
  private static final int MIN_MERGED_PARTS_PER_SHARD = 8;

  /** Parts are not merged once an object holds at most this many. */
  private static final int TARGET_PARTS_PER_OBJECT = 4;

  /** Rows that were stored together. Those of level 0 come from the pool. */
  private static final class Run {
    final int level;

    /** Null while the run is being written. */
    @Nullable List<StagedPart> parts;

    Run(int level) {
      this.level = level;
    }
  }

  private record Merge(List<StagedPart> sourceParts, Run result) {}

  private final StagedOutput output;
  private final List<Run> runs = new ArrayList<>();
  private List<Chunk> pool = new ArrayList<>();
  private long poolBytes;

  SpilledOutput(StagedOutput output) {
    this.output = output;
  }

  /** Takes and empties {@code chunks}. Blocks if they fill the pool. */
  public void spillChunks(Supplier<String> names, List<Chunk> chunks) throws IOException {
    long chunkBytes = Chunk.countBytes(chunks);
    output.addHeldBytes(chunkBytes);
    Run run = new Run(0);
    List<Chunk> fullPool;
    synchronized (this) {
      poolBytes += chunkBytes + (long) CHUNK_OVERHEAD_BYTES * chunks.size();
      pool.addAll(chunks);
      chunks.clear();
      if (poolBytes < output.getObjectBytes()) return;
      fullPool = takePool();
      runs.add(run);
    }
    Merge merge = completeRun(run, output.storeChunks(names, fullPool));
    while (merge != null)
      merge = completeRun(merge.result(), output.mergeParts(names, merge.sourceParts()));
  }

  /** Returns the merge that the caller must do next, or null. */
  private synchronized @Nullable Merge completeRun(Run run, List<StagedPart> parts) {
    run.parts = parts;
    int end = runs.indexOf(run) + 1;
    int start = end;
    List<StagedPart> sourceParts = new ArrayList<>();
    while (start > 0 && runs.get(start - 1).parts != null && runs.get(start - 1).level <= run.level)
      start--;
    List<Run> sources = runs.subList(start, end);
    sources.forEach(source -> sourceParts.addAll(Objects.requireNonNull(source.parts)));
    if (!needsMerge(sourceParts)) return null;
    Run result = new Run(run.level + 1);
    sources.clear();
    runs.add(start, result);
    return new Merge(sourceParts, result);
  }

  private boolean needsMerge(List<StagedPart> parts) {
    return parts.size() >= MIN_MERGED_PART_COUNT
        && parts.stream().mapToLong(StagedPart::length).sum() / parts.size()
            < output.getObjectBytes() / TARGET_PARTS_PER_OBJECT
        && parts.size()
            >= MIN_MERGED_PARTS_PER_SHARD
                * parts.stream().map(StagedPart::shard).distinct().count();
  }

  /** Returns the stored rows. No spill is running. */
  public synchronized List<StagedPart> listParts() {
    return runs.stream().flatMap(run -> Objects.requireNonNull(run.parts).stream()).toList();
  }

  /** Removes the rows that are not stored yet. They still count as held bytes. */
  public synchronized List<Chunk> takePool() {
    List<Chunk> chunks = pool;
    pool = new ArrayList<>();
    poolBytes = 0;
    return chunks;
  }
}
