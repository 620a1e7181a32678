package dev.weir.api.internal;

import dev.weir.api.AggregateFunction;
import dev.weir.api.codec.BinaryOutput;
import dev.weir.api.codec.Codec;
import dev.weir.api.state.KeyEncoding;
import dev.weir.api.state.OrderedState;
import dev.weir.api.state.StateRegistry;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the accumulator that a window rewrites for each pane small. A large one, such as a set, is
 * moved here as one <em>part</em> of its time range, and the window continues with an empty one.
 *
 * <p>Invariant: the later parts of a range are together smaller than its first, because they are
 * merged into it when they reach its size. Merges therefore cost time in proportion to the input,
 * and the parts take at most twice the space of their merged form.
 */
final class AccumulatorParts<A> {
  /** What an accumulator may have beyond twice the size of an empty one, which a sketch keeps. */
  private static final int MAX_GROWTH_BYTES = 1024;

  /**
   * @param addedBytes the size of the parts after the first, up to this one
   * @param firstBytes the size of the first part
   */
  private record PartKey(long time, long addedBytes, long firstBytes) {
    static PartKey createBound(long time) {
      return new PartKey(time, 0, 0);
    }
  }

  private final AggregateFunction<?, A> aggregate;
  private final Codec<A> codec;
  private final OrderedState<PartKey, A> parts;
  private final ByteCounter counter = new ByteCounter();

  /** The size of an empty accumulator, or -1 until a large one has needed it. */
  private long emptyBytes = -1;

  AccumulatorParts(StateRegistry registry, AggregateFunction<?, A> aggregate) {
    this.aggregate = aggregate;
    codec = aggregate.getAccumulatorCodec();
    parts = registry.declareOrderedState("parts", KeyEncoding.forClass(PartKey.class), codec);
  }

  /** Merges two accumulators, of which the first is null if it has no records. */
  static <A> A mergeAccumulators(AggregateFunction<?, A> aggregate, @Nullable A first, A second) {
    if (first == null) return second;
    return Objects.requireNonNull(
        aggregate.mergeAccumulators(first, second), "mergeAccumulators returned null");
  }

  /**
   * Returns {@code accumulator} if it is small. Otherwise adds it to the parts from {@code
   * startTime} to before {@code endTime}, and returns an empty one.
   */
  A spillIfLarge(long startTime, long endTime, A accumulator) {
    long byteCount = countBytes(accumulator);
    if (byteCount <= MAX_GROWTH_BYTES) return accumulator;
    if (emptyBytes < 0) emptyBytes = countBytes(aggregate.createAccumulator());
    if (byteCount <= MAX_GROWTH_BYTES + 2 * emptyBytes) return accumulator;
    OrderedState.Entry<PartKey, A> lastPart = parts.getFloorEntry(new PartKey(endTime, -1, 0));
    PartKey last = lastPart == null ? null : lastPart.key();
    if (last == null || last.time() < startTime) {
      parts.putValue(new PartKey(startTime, 0, byteCount), accumulator);
    } else if (last.addedBytes() + byteCount < last.firstBytes()) {
      parts.putValue(
          new PartKey(last.time(), last.addedBytes() + byteCount, last.firstBytes()), accumulator);
    } else {
      A merged = takeParts(startTime, endTime, accumulator);
      parts.putValue(new PartKey(startTime, 0, countBytes(merged)), merged);
    }
    return aggregate.createAccumulator();
  }

  boolean isEmpty() {
    return parts.isEmpty();
  }

  /** Removes the parts of a time range, and returns them merged with {@code accumulator}. */
  A takeParts(long startTime, long endTime, A accumulator) {
    if (parts.isEmpty()) return accumulator;
    var merger =
        new OrderedState.Visitor<PartKey, A>() {
          @Nullable A merged;

          @Override
          public boolean visitEntry(PartKey key, A part) {
            merged = mergeAccumulators(aggregate, merged, part);
            return true;
          }
        };
    parts.scanRange(PartKey.createBound(startTime), PartKey.createBound(endTime), merger);
    parts.removeRange(PartKey.createBound(startTime), PartKey.createBound(endTime));
    return mergeAccumulators(aggregate, merger.merged, accumulator);
  }

  private long countBytes(A accumulator) {
    counter.byteCount = 0;
    codec.writeValue(accumulator, counter);
    return counter.byteCount;
  }

  /** Estimates the size of an encoding without copying it. A character counts as one byte. */
  private static final class ByteCounter implements BinaryOutput {
    long byteCount;

    @Override
    public void writeByte(int value) {
      byteCount++;
    }

    @Override
    public void writeInt(int value) {
      byteCount += Integer.BYTES;
    }

    @Override
    public void writeLong(long value) {
      byteCount += Long.BYTES;
    }

    @Override
    public void writeBytes(byte[] bytes, int offset, int length) {
      byteCount += length;
    }

    @Override
    public void writeString(String value) {
      byteCount += 1 + value.length();
    }
  }
}
