package dev.weir.api.internal.table;

import dev.weir.api.JobHaltedException;
import dev.weir.api.KeyedContext;
import dev.weir.api.KeyedFunction;
import dev.weir.api.TableChange;
import dev.weir.api.codec.BinaryInput;
import dev.weir.api.codec.BinaryOutput;
import dev.weir.api.codec.Codec;
import dev.weir.api.codec.Codecs;
import dev.weir.api.graph.KeyedNode;
import dev.weir.api.graph.LongKeySelector;
import dev.weir.api.graph.Partitioning;
import dev.weir.api.graph.Port;
import dev.weir.api.graph.SourceNode;
import dev.weir.api.source.RereadHistory;
import dev.weir.api.state.MapState;
import dev.weir.api.state.StateRegistry;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The two keyed functions between the source of a broadcast table and its readers. The first holds
 * the rows as the state of one key, so checkpoints, savepoints and rescales need nothing new. The
 * second writes each worker's {@link BroadcastReplica}. It emits no record, but its barrier orders
 * those writes before the reads.
 */
public final class BroadcastOperators {
  /** A change on its way to the worker that owns {@code workerKey}. */
  private record Delivery<K, V>(
      long workerKey, TableChange<K, V> change, @Nullable UnknownCause unknownCause) {}

  private BroadcastOperators() {}

  /** Returns the names of the two functions of the table {@code tableName}. */
  public static List<String> listFunctionNames(String tableName) {
    return List.of(tableName + "-rows", tableName + "-replicas");
  }

  @SuppressWarnings("unchecked") // The source emits changes of this schema.
  public static <K, V> KeyedNode<?, ?, ?> createStoreNode(
      TableSchema<K, V> schema, int sourceNodeIndex, long maxBytes) {
    Codec<Object> codec =
        Codecs.createCodec(
            "table-change-or-start",
            (record, output) -> {
              switch (record) {
                case TableUpdate<?, ?> update -> {
                  output.writeByte(1);
                  schema.writeUpdate((TableUpdate<K, V>) update, output);
                }
                case TableUpdate.RereadEnd end -> {
                  output.writeByte(2);
                  writeHistory(end.history(), output);
                }
                default -> output.writeByte(0);
              }
            },
            input ->
                switch (input.readByte()) {
                  case 1 -> schema.readUpdate(input);
                  case 2 -> new TableUpdate.RereadEnd(readHistory(input));
                  default -> SourceNode.TABLE_START;
                });
    return new KeyedNode<Long, Object, Delivery<K, V>>(
        listFunctionNames(schema.name()).getFirst(),
        List.of(new Port(sourceNodeIndex, null), new Port(sourceNodeIndex, SourceNode.TABLE_START)),
        new Partitioning<>(new LongKeySelector<>(_ -> 0), Codecs.LONG, codec),
        registry -> new StoreFunction<>(schema, maxBytes, registry),
        false);
  }

  static void writeHistory(RereadHistory history, BinaryOutput output) {
    output.writeVarLong(history.countRereads());
    history.startOffsets().forEach(output::writeVarLong);
    output.writeVarLong(history.lastGapOffset() + 1);
  }

  static RereadHistory readHistory(BinaryInput input) {
    List<Long> startOffsets = new ArrayList<>();
    for (long count = input.readVarLong(); count > 0; count--)
      startOffsets.add(input.readVarLong());
    return new RereadHistory(startOffsets, input.readVarLong() - 1);
  }

  public static <K, V> KeyedNode<?, ?, ?> createReplicaNode(TableSchema<K, V> schema, Port input) {
    Codec<Delivery<K, V>> codec =
        Codecs.createCodec(
            "table-delivery",
            (delivery, output) -> {
              schema.writeChange(delivery.change(), output);
              output.writeByte(TableSchema.encodeUnknownCause(delivery.unknownCause()));
            },
            bytes ->
                new Delivery<>(
                    0, schema.readChange(bytes), TableSchema.decodeUnknownCause(bytes.readByte())));
    return new KeyedNode<Long, Delivery<K, V>, Object>(
        listFunctionNames(schema.name()).getLast(),
        List.of(input),
        new Partitioning<>(
            new LongKeySelector<Delivery<K, V>>(Delivery::workerKey), Codecs.LONG, codec),
        _ -> new ReplicaFunction<>(schema),
        false);
  }

  /** Sends all saved rows before an attempt's first change, because replicas start empty. */
  private static final class StoreFunction<K, V>
      implements KeyedFunction<Long, Object, Delivery<K, V>>, TableRuntime.Client {
    private final TableSchema<K, V> schema;
    private final long maxBytes;
    private final MapState<K, StoredRow<V>> rows;
    private List<Long> workerKeys = List.of();
    private @Nullable TableRuntime runtime;
    private long byteCount;

    StoreFunction(TableSchema<K, V> schema, long maxBytes, StateRegistry registry) {
      this.schema = schema;
      this.maxBytes = maxBytes;
      rows =
          registry.declareMapState(
              schema.getStateName(), schema.keyCodec(), schema.createStateCodec());
    }

    @Override
    public void bindRuntime(TableRuntime newRuntime) {
      runtime = newRuntime;
    }

    @Override
    @SuppressWarnings("unchecked") // The codec decodes changes of this schema.
    public void processRecord(Object record, KeyedContext<Long, Delivery<K, V>> context) {
      if (workerKeys.isEmpty()) {
        workerKeys = Objects.requireNonNull(runtime).listWorkerKeys();
        rows.forEachEntry(
            (key, stored) -> {
              if (stored.row() != null || stored.unknownCause() != null)
                sendChange(key, stored, context);
            });
      }
      if (record instanceof TableUpdate<?, ?> update)
        applyUpdate((TableUpdate<K, V>) update, context);
      if (record instanceof TableUpdate.RereadEnd end) deleteUnseenRows(end.history(), context);
    }

    private void applyUpdate(TableUpdate<K, V> update, KeyedContext<Long, Delivery<K, V>> context) {
      StoredRow<V> previous = rows.getValue(update.key());
      StoredRow<V> next =
          update.isReread()
              ? schema.computeRereadRow(previous, update, context)
              : schema.computeStoredRow(previous, update, context);
      if (next == null) return;
      if (update.isReread() && next.unknownCause() == null) {
        rows.putValue(update.key(), next);
      } else {
        replaceRow(update.key(), next, context);
      }
    }

    private void deleteUnseenRows(
        RereadHistory history, KeyedContext<Long, Delivery<K, V>> context) {
      List<Map.Entry<K, StoredRow<V>>> replacements = new ArrayList<>();
      rows.forEachEntry(
          (key, stored) -> {
            if (stored.row() == null || stored.partition() != context.getPartition()) return;
            StoredRow<V> next = stored.applyRereads(history);
            if (next.row() == null) replacements.add(Map.entry(key, next));
          });
      replacements.forEach(entry -> replaceRow(entry.getKey(), entry.getValue(), context));
    }

    private void replaceRow(K key, StoredRow<V> next, KeyedContext<Long, Delivery<K, V>> context) {
      StoredRow<V> previous = rows.getValue(key);
      if (previous != null && previous.row() != null)
        byteCount -= schema.measureEntry(key, previous.row());
      rows.putValue(key, next);
      sendChange(key, next, context);
    }

    private void sendChange(
        K key, StoredRow<V> stored, KeyedContext<Long, Delivery<K, V>> context) {
      V row = stored.row();
      TableChange<K, V> change =
          row == null ? TableChange.createDeletion(key) : new TableChange<>(key, row);
      if (change.row() != null) byteCount += schema.measureEntry(change.key(), change.row());
      if (byteCount > maxBytes) {
        throw new JobHaltedException(
            "The broadcast table %s exceeds its limit of maxBytes=%d at the key %s. Resume with a job that passes a higher maxBytes to readBroadcastTable, or that reads a keyed table with a new name."
                .formatted(schema.name(), maxBytes, change.key()));
      }
      for (long workerKey : workerKeys)
        context.emitRecord(new Delivery<>(workerKey, change, stored.unknownCause()));
    }
  }

  private static final class ReplicaFunction<K, V>
      implements KeyedFunction<Long, Delivery<K, V>, Object>, TableRuntime.Client {
    private final TableSchema<K, V> schema;
    private @Nullable TableRuntime runtime;

    ReplicaFunction(TableSchema<K, V> schema) {
      this.schema = schema;
    }

    @Override
    public void bindRuntime(TableRuntime newRuntime) {
      runtime = newRuntime;
    }

    @Override
    public void processRecord(Delivery<K, V> delivery, KeyedContext<Long, Object> context) {
      TableRuntime bound = Objects.requireNonNull(runtime);
      bound
          .getReplica(schema)
          .applyChange(delivery.change(), delivery.unknownCause(), bound.getCheckpoint());
    }
  }
}
