package dev.weir.runtime.exchange;

import dev.weir.api.codec.ByteArrayOutput;
import dev.weir.api.codec.Codec;
import dev.weir.api.graph.Partitioning;
import dev.weir.api.internal.ClassCopies;
import dev.weir.state.KeyGroups;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The part of a {@link ShuffleWriter} that runs for each record. It is a template of {@link
 * ClassCopies}, with one copy for each key selector, so that its calls of the selector and the
 * codecs each have one target.
 */
final class ShuffleRecordWriter<K, T> extends ShuffleWriter<T> {
  private final Function<? super T, ? extends K> keySelector;
  private final @Nullable ToLongFunction<? super T> longKeySelector;
  private final Codec<K> keyCodec;
  private final Codec<T> recordCodec;
  private final ByteArrayOutput key = new ByteArrayOutput(16);

  ShuffleRecordWriter(Sender sender, Partitioning<K, T> partitioning) {
    super(sender);
    keySelector = partitioning.keySelector();
    longKeySelector = partitioning.findLongKeySelector().orElse(null);
    keyCodec = partitioning.keyCodec();
    recordCodec = partitioning.recordCodec();
  }

  @Override
  public void writeRecord(T record) {
    BatchWriter batch;
    int keyLength;
    if (longKeySelector == null) {
      key.truncateTo(0);
      keyCodec.writeValue(keySelector.apply(record), key);
      keyLength = key.getLength();
      batch = beginRecord(KeyGroups.hashKey(key.getArray(), 0, keyLength));
      batch.getOutput().writeBytes(key.getArray(), 0, keyLength);
    } else {
      long longKey = longKeySelector.applyAsLong(record);
      keyLength = Long.BYTES;
      batch = beginRecord(KeyGroups.hashLongKey(longKey));
      batch.getOutput().writeLong(longKey);
    }
    recordCodec.writeValue(record, beginValue(batch));
    endRecord(batch, keyLength);
  }
}
