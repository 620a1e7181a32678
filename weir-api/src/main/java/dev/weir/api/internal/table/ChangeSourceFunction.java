package dev.weir.api.internal.table;

import dev.weir.api.DataStream;
import dev.weir.api.JobHaltedException;
import dev.weir.api.KeyedContext;
import dev.weir.api.KeyedFunction;
import dev.weir.api.RecordContext;
import dev.weir.api.TableChange;
import dev.weir.api.codec.ByteArrayOutput;
import dev.weir.api.codec.Codec;
import dev.weir.api.codec.Codecs;
import dev.weir.api.internal.change.ChangeCodecs;
import dev.weir.api.source.RereadHistory;
import dev.weir.api.state.MapState;
import dev.weir.api.state.StateRegistry;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The first function of a change stream. It keeps the partition and the generation of each key, as
 * a table does, but only a checksum of its row, and emits the deletes that a reread proves.
 *
 * <p>Those deletes need a visit of all keys. The function is therefore keyed by a fixed number of
 * buckets, which the end of a reread can all address, and each bucket has a map of its keys.
 */
public final class ChangeSourceFunction<K, V>
    implements KeyedFunction<Long, ChangeSourceFunction.Delivery<K, V>, TableChange<K, V>> {
  /** An update, or else the end of the reread that is the last one in {@code history}. */
  record Delivery<K, V>(long bucket, @Nullable TableUpdate<K, V> update, RereadHistory history) {}

  /** It is part of the saved format, as is the hash of {@link #computeBucket}. */
  private static final int BUCKET_COUNT = 1 << 14;

  private static final int REREAD_END = 0;
  private static final int UPDATE = 1;

  private static final String CONFLICT_ADVICE =
      "Copy the changes to an input in which each key has one partition, and start a new job on it.";

  private final TableSchema<K, Integer> schema;
  private final MapState<K, StoredRow<Integer>> entries;
  private final Codec<V> rowCodec;

  /** The callbacks of a reread's checkpoint apply it completely, so it need not be saved. */
  private final Map<Integer, RereadHistory> historiesByPartition = new HashMap<>();

  private ChangeSourceFunction(StateRegistry registry, ChangeCodecs<K, V> source) {
    schema = RowChecksums.createSchema(source);
    rowCodec = source.rowCodec();
    entries =
        registry.declareMapState(
            "keys",
            source.keyCodec(),
            source.createStateCodec(RowChecksums.createEntryCodec(schema)));
  }

  /** Adds the function {@code name} behind {@code updates}, which a source task emits. */
  public static <K, V> DataStream<TableChange<K, V>> addFunction(
      String name, DataStream<?> updates, ChangeCodecs<K, V> source) {
    return updates
        .<Delivery<K, V>>applyFunction(
            name, (record, context) -> emitDeliveries(record, source.keyCodec(), context))
        .partitionByLongKey(Delivery::bucket, createDeliveryCodec(source))
        .ignoreOrder()
        .applyFunction(name, registry -> new ChangeSourceFunction<>(registry, source));
  }

  @SuppressWarnings("unchecked") // The source task emits updates of these types.
  private static <K, V> void emitDeliveries(
      Object record, Codec<K> keyCodec, RecordContext<Delivery<K, V>> context) {
    if (record instanceof TableUpdate.RereadEnd end) {
      for (int bucket = 0; bucket < BUCKET_COUNT; bucket++)
        context.emitRecord(new Delivery<>(bucket, null, end.history()));
      return;
    }
    TableUpdate<K, V> update = (TableUpdate<K, V>) record;
    context.emitRecord(
        new Delivery<>(computeBucket(update.key(), keyCodec), update, RereadHistory.EMPTY));
  }

  static <K> long computeBucket(K key, Codec<K> keyCodec) {
    ByteArrayOutput output = new ByteArrayOutput(16);
    keyCodec.writeValue(key, output);
    CRC32C checksum = new CRC32C();
    checksum.update(output.getArray(), 0, output.getLength());
    return checksum.getValue() % BUCKET_COUNT;
  }

  private static <K, V> Codec<Delivery<K, V>> createDeliveryCodec(ChangeCodecs<K, V> source) {
    TableSchema<K, V> schema =
        new TableSchema<>(source.originName(), source.keyCodec(), source.rowCodec());
    return Codecs.createCodec(
        "source-" + source.createChangeCodec().getSchema(),
        (delivery, output) -> {
          TableUpdate<K, V> update = delivery.update();
          output.writeByte(update == null ? REREAD_END : UPDATE);
          if (update == null) BroadcastOperators.writeHistory(delivery.history(), output);
          else schema.writeUpdate(update, output);
        },
        input ->
            input.readByte() == REREAD_END
                ? new Delivery<>(0, null, BroadcastOperators.readHistory(input))
                : new Delivery<>(0, schema.readUpdate(input), RereadHistory.EMPTY));
  }

  @Override
  public void prefetchState(
      Delivery<K, V> delivery, KeyedContext<Long, TableChange<K, V>> context) {
    TableUpdate<K, V> update = delivery.update();
    if (update != null) entries.prefetchValue(update.key());
  }

  @Override
  public void processRecord(
      Delivery<K, V> delivery, KeyedContext<Long, TableChange<K, V>> context) {
    TableUpdate<K, V> update = delivery.update();
    if (update == null) {
      historiesByPartition.merge(
          context.getPartition(),
          delivery.history(),
          (first, second) -> first.countRereads() > second.countRereads() ? first : second);
      context.requestCheckpointCallback();
      return;
    }
    K key = update.key();
    StoredRow<Integer> previous = entries.getValue(key);
    TableUpdate<K, Integer> presence = RowChecksums.convertUpdate(update, rowCodec);
    if (update.isReread()) {
      StoredRow<Integer> next = schema.computeRereadRow(previous, presence, context);
      if (next != null) entries.putValue(key, checkKnown(key, next));
      return;
    }
    entries.putValue(key, schema.computeStoredRow(previous, presence, context, CONFLICT_ADVICE));
    context.emitRecord(ChangeCodecs.createChange(key, update.row()));
  }

  /** Deletes the rows of the bucket that a reread has not found. */
  @Override
  public void processCheckpoint(KeyedContext<Long, TableChange<K, V>> context) {
    List<Map.Entry<K, StoredRow<Integer>>> deletions = new ArrayList<>();
    entries.forEachEntry(
        (key, stored) -> {
          RereadHistory history = historiesByPartition.get(stored.partition());
          if (history == null || stored.row() == null) return;
          StoredRow<Integer> next = checkKnown(key, stored.applyRereads(history));
          if (next.row() == null) deletions.add(Map.entry(key, next));
        });
    for (Map.Entry<K, StoredRow<Integer>> deletion : deletions) {
      entries.putValue(deletion.getKey(), deletion.getValue());
      context.emitRecord(TableChange.createDeletion(deletion.getKey()));
    }
  }

  private StoredRow<Integer> checkKnown(K key, StoredRow<Integer> stored) {
    UnknownCause cause = stored.unknownCause();
    if (cause == null) return stored;
    throw new JobHaltedException(
        cause.describeUnknownRow("change stream " + schema.name(), key)
            + ", or start a new job, which loads only the rows that the topic has.");
  }
}
