package dev.weir.runtime.publish;

import dev.weir.api.sink.ChunkIterator;
import dev.weir.runtime.checkpoint.StagedPart;
import dev.weir.runtime.concurrent.Retrier;
import dev.weir.runtime.platform.Scheduler;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/**
 * Loads staged parts ahead of their consumers, so that a backlog does not take the store's latency
 * for each worker and checkpoint. Parts that are close in one object, and in the order of
 * consumption, share a request. Thread-safe; each part is consumed once.
 *
 * <p>Invariant: the parts that are loaded ahead take at most {@link StagedOutput#getObjectBytes}.
 */
public final class PartReader {
  /** Half of the connections to one endpoint of S3. */
  private static final int MAX_REQUEST_COUNT = 128;

  /** Transferring a gap of this size takes less time than a further request. */
  private static final int MAX_GAP_BYTES = 32 << 10;

  /** The parts of one request, in the order of their offsets. */
  private static final class Range {
    final List<StagedPart> parts = new ArrayList<>();

    /** Completes when the first try to load them has ended, with any outcome. */
    final CompletableFuture<Boolean> firstTry = new CompletableFuture<>();

    boolean isStarted;

    long countGapBytes() {
      return StagedOutput.measureRange(parts) - StagedPart.countBytes(parts);
    }
  }

  private final StagedOutput output;
  private final Retrier retrier;
  private final Scheduler scheduler;
  private final List<StagedPart> parts;
  private final long limitBytes;

  /** How far ahead of one consumer parts are loaded. */
  private final long windowBytes;

  /** For each index of {@link #parts}, the size of all earlier ones. */
  private final long[] positions;

  private final Map<StagedPart, Integer> indexesByPart = new HashMap<>();

  /** Has the parts that are not consumed yet. */
  private final Map<StagedPart, Range> rangesByPart = new HashMap<>();

  private final Map<StagedPart, ByteBuffer> loadedParts = new HashMap<>();

  /** The parts that {@link #heldBytes} includes, or that are consumed. */
  private final BitSet reservedIndexes = new BitSet();

  private long heldBytes;
  private int requestCount;

  PartReader(
      StagedOutput output,
      Retrier retrier,
      Scheduler scheduler,
      List<StagedPart> parts,
      int consumerCount) {
    this.output = output;
    this.retrier = retrier;
    this.scheduler = scheduler;
    this.parts = parts;
    limitBytes = output.getObjectBytes();
    windowBytes = limitBytes / consumerCount;
    positions = new long[parts.size() + 1];
    int spanStart = 0;
    for (int index = 0; index < parts.size(); index++) {
      indexesByPart.put(parts.get(index), index);
      positions[index + 1] = positions[index] + parts.get(index).length();
      if (positions[index + 1] - positions[spanStart] > windowBytes / 2) {
        planRanges(parts.subList(spanStart, index));
        spanStart = index;
      }
    }
    planRanges(parts.subList(spanStart, parts.size()));
  }

  private void planRanges(List<StagedPart> span) {
    Range range = new Range();
    for (StagedPart part :
        span.stream()
            .sorted(Comparator.comparing(StagedPart::object).thenComparingInt(StagedPart::offset))
            .toList()) {
      if (!range.parts.isEmpty() && !canExtend(range.parts, part)) range = new Range();
      range.parts.add(part);
      rangesByPart.put(part, range);
    }
  }

  private boolean canExtend(List<StagedPart> rangeParts, StagedPart next) {
    StagedPart last = rangeParts.getLast();
    return last.object().equals(next.object())
        && next.offset() - last.offset() - last.length() <= MAX_GAP_BYTES
        && next.offset() + next.length() - rangeParts.getFirst().offset() <= windowBytes / 2;
  }

  /** Returns the chunks of {@code consumedParts}, which are among those of this reader. */
  public ChunkIterator openChunks(List<StagedPart> consumedParts) {
    return StagedOutput.iterateChunks(consumedParts, this::takePart);
  }

  private ByteBuffer takePart(StagedPart part) throws IOException {
    Range range = getRange(part);
    if (claimRange(range, part)) tryLoadRange(range);
    scheduler.awaitCompletion(range.firstTry);
    return retrier.callUntilSuccess(
        StagedOutput.READ_ACTION,
        () -> {
          if (!isLoaded(part)) loadRange(range);
          return removePart(part);
        });
  }

  /** Starts the loads that follow {@code part}. Returns whether no thread has begun its range. */
  private synchronized boolean claimRange(Range range, StagedPart part) {
    int index = getIndex(part);
    if (!reservedIndexes.get(index)) reserveRange(range);
    boolean isClaimed = startRange(range);
    for (int next = reservedIndexes.nextClearBit(index);
        next < parts.size()
            && positions[next + 1] - positions[index + 1] <= windowBytes
            && requestCount < MAX_REQUEST_COUNT;
        next = reservedIndexes.nextClearBit(next)) {
      Range ahead = getRange(parts.get(next));
      if (heldBytes - part.length() + StagedOutput.measureRange(ahead.parts) > limitBytes) break;
      reserveRange(ahead);
      if (ahead.parts.stream().allMatch(output::hasCopy)) continue;
      requestCount++;
      heldBytes += ahead.countGapBytes();
      scheduler.getBlockingExecutor().execute(() -> prefetchRange(ahead));
    }
    return isClaimed;
  }

  private synchronized Range getRange(StagedPart part) {
    return Objects.requireNonNull(rangesByPart.get(part));
  }

  private int getIndex(StagedPart part) {
    return Objects.requireNonNull(indexesByPart.get(part));
  }

  private void reserveRange(Range range) {
    range.parts.forEach(part -> reservedIndexes.set(getIndex(part)));
    heldBytes += StagedPart.countBytes(range.parts);
  }

  private synchronized boolean startRange(Range range) {
    boolean wasStarted = range.isStarted;
    range.isStarted = true;
    return !wasStarted;
  }

  private void prefetchRange(Range range) {
    try {
      if (startRange(range)) tryLoadRange(range);
    } finally {
      endRequest(range);
    }
  }

  /** Only a consumer repeats a read, so that no retry outlives it. */
  private void tryLoadRange(Range range) {
    try {
      loadRange(range);
    } catch (IOException | RuntimeException _) {
      // The consumer reports the failure of its next try.
    } finally {
      range.firstTry.complete(true);
    }
  }

  private synchronized void endRequest(Range range) {
    requestCount--;
    heldBytes -= range.countGapBytes();
  }

  private void loadRange(Range range) throws IOException {
    List<ByteBuffer> buffers = output.loadParts(range.parts);
    synchronized (this) {
      for (int index = 0; index < buffers.size(); index++) {
        StagedPart part = range.parts.get(index);
        if (rangesByPart.containsKey(part)) loadedParts.put(part, buffers.get(index));
      }
    }
  }

  private synchronized boolean isLoaded(StagedPart part) {
    return loadedParts.containsKey(part);
  }

  private synchronized ByteBuffer removePart(StagedPart part) {
    heldBytes -= part.length();
    rangesByPart.remove(part);
    return Objects.requireNonNull(loadedParts.remove(part));
  }
}
