package dev.weir.api.internal;

import dev.weir.api.AggregateFunction;
import dev.weir.api.Combiner;
import dev.weir.api.codec.ByteArrayOutput;
import dev.weir.api.codec.Codec;
import dev.weir.api.codec.Codecs;
import dev.weir.api.internal.operator.RecordBatch;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The accumulator of some records of one key within one aligned interval, whose length is the slide
 * or the session gap. All such records belong to the same windows, so panes are what is shuffled.
 */
public final class Pane<K, A> {
  private static final int USUAL_KEY_BYTES = 32;

  /** Null after the shuffle, which transfers the key by itself. */
  private final @Nullable K key;

  private byte @Nullable [] encodedKey;

  final long end;
  long minTimestamp;
  long maxTimestamp;
  A accumulator;

  public Pane(@Nullable K key, long end, long timestamp, A accumulator) {
    this.key = key;
    this.end = end;
    this.accumulator = accumulator;
    minTimestamp = timestamp;
    maxTimestamp = timestamp;
  }

  /** Returns a partial accumulator of a running aggregate, which has no interval. */
  public static <K, A> Pane<K, A> createUntimed(K key, A accumulator) {
    return new Pane<>(key, 0, 0, accumulator);
  }

  public long getEnd() {
    return end;
  }

  public A getAccumulator() {
    return accumulator;
  }

  public K getKey() {
    return checkKey(key);
  }

  public static <K> K checkKey(@Nullable K key) {
    return Objects.requireNonNull(key, "The key selector returned null");
  }

  /** Compares encodings, as the shuffle does, because a key's {@code equals} may be coarser. */
  private boolean hasSameKey(Pane<K, A> other, Codec<K> keyCodec) {
    return ValueEquality.isSameValue(getKey(), other.getKey())
        || (getKey().equals(other.key) && hasSameEncoding(other, keyCodec));
  }

  private boolean hasSameEncoding(Pane<K, A> other, Codec<K> keyCodec) {
    return Arrays.equals(encodeKey(keyCodec), other.encodeKey(keyCodec));
  }

  private byte[] encodeKey(Codec<K> keyCodec) {
    if (encodedKey == null) {
      ByteArrayOutput output = new ByteArrayOutput(USUAL_KEY_BYTES);
      keyCodec.writeValue(getKey(), output);
      encodedKey = output.toByteArray();
    }
    return encodedKey;
  }

  public static <K, A> Combiner<Pane<K, A>> createCombiner(
      Codec<K> keyCodec, AggregateFunction<?, A> aggregate) {
    // A key that formed two groups would lose the order of its records. Other aggregates have none.
    boolean comparesOnlyEncodings =
        aggregate.equals(RecordBatch.CONCATENATION)
            && !keyCodec.equals(Codecs.LONG)
            && !keyCodec.equals(Codecs.STRING);
    return new Combiner<>() {
      @Override
      public long hashGroup(Pane<K, A> pane) {
        return (pane.end << 32)
            + (comparesOnlyEncodings
                ? Arrays.hashCode(pane.encodeKey(keyCodec))
                : pane.getKey().hashCode());
      }

      @Override
      public boolean isSameGroup(Pane<K, A> first, Pane<K, A> second) {
        return first.end == second.end
            && (comparesOnlyEncodings
                ? first.hasSameEncoding(second, keyCodec)
                : first.hasSameKey(second, keyCodec));
      }

      @Override
      public boolean isFull(Pane<K, A> merged) {
        return merged.accumulator instanceof RecordBatch batch && batch.isFull();
      }

      @Override
      public Pane<K, A> mergeRecords(Pane<K, A> merged, Pane<K, A> pane) {
        merged.minTimestamp = Math.min(merged.minTimestamp, pane.minTimestamp);
        merged.maxTimestamp = Math.max(merged.maxTimestamp, pane.maxTimestamp);
        merged.accumulator = aggregate.mergeAccumulators(merged.accumulator, pane.accumulator);
        return merged;
      }
    };
  }

  public static <K, A> Codec<Pane<K, A>> createCodec(Codec<A> accumulatorCodec) {
    return Codecs.createCodec(
        "pane<" + accumulatorCodec.getSchema() + ">",
        (pane, output) -> {
          output.writeLong(pane.end);
          output.writeVarLong(pane.end - pane.minTimestamp);
          output.writeVarLong(pane.end - pane.maxTimestamp);
          accumulatorCodec.writeValue(pane.accumulator, output);
        },
        input -> {
          long end = input.readLong();
          long minTimestamp = end - input.readVarLong();
          long maxTimestamp = end - input.readVarLong();
          Pane<K, A> pane = new Pane<>(null, end, minTimestamp, accumulatorCodec.readValue(input));
          pane.maxTimestamp = maxTimestamp;
          return pane;
        });
  }
}
