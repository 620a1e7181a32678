package dev.weir.api.internal.table;

import dev.weir.api.codec.BinaryInput;
import dev.weir.api.codec.BinaryOutput;
import dev.weir.api.codec.Codec;
import dev.weir.api.graph.LongKeySelector;
import dev.weir.api.graph.Partitioning;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import java.util.function.ToLongFunction;

/** Shuffles stream records, which are not wrapped, together with {@link KeyedChange}s. */
@SuppressWarnings("unchecked") // Each record that is no KeyedChange has the type T.
public final class TablePartitioning {
  private TablePartitioning() {}

  public static <K, T> Partitioning<K, Object> extendPartitioning(
      Partitioning<K, T> stream, List<TableSchema<K, ?>> tables) {
    return new Partitioning<K, Object>(
        createKeySelector(stream),
        stream.keyCodec(),
        new RecordCodec<>(
            stream.recordCodec(),
            // Workers may list the tables in different orders.
            tables.stream()
                .<TableSchema<?, ?>>map(table -> table)
                .sorted(Comparator.comparing(TableSchema::name))
                .toList()));
  }

  private static <K, T> Function<Object, K> createKeySelector(Partitioning<K, T> stream) {
    ToLongFunction<? super T> longSelector = stream.findLongKeySelector().orElse(null);
    if (longSelector == null) {
      return record ->
          record instanceof KeyedChange<?, ?> keyed
              ? (K) keyed.change().key()
              : stream.keySelector().apply((T) record);
    }
    return (Function<Object, K>)
        new LongKeySelector<Object>(
            record ->
                record instanceof KeyedChange<?, ?> keyed
                    ? (Long) keyed.change().key()
                    : longSelector.applyAsLong((T) record));
  }

  /** A record starts with 0, and a change with its table's index plus one. */
  private record RecordCodec<T>(Codec<T> streamCodec, List<TableSchema<?, ?>> tables)
      implements Codec<Object> {
    @Override
    public void writeValue(Object record, BinaryOutput output) {
      if (record instanceof KeyedChange<?, ?> keyed) {
        output.writeVarLong(tables.indexOf(keyed.schema()) + 1L);
        keyed.writeChange(output);
      } else {
        output.writeByte(0);
        streamCodec.writeValue((T) record, output);
      }
    }

    @Override
    public Object readValue(BinaryInput input) {
      int tag = (int) input.readVarLong();
      return tag == 0 ? streamCodec.readValue(input) : readChange(tables.get(tag - 1), input);
    }

    @Override
    public Object readValue(BinaryInput input, Object previous) {
      if (previous instanceof KeyedChange) return readValue(input);
      int tag = (int) input.readVarLong();
      return tag == 0
          ? streamCodec.readValue(input, (T) previous)
          : readChange(tables.get(tag - 1), input);
    }

    private static <K, V> KeyedChange<K, V> readChange(
        TableSchema<K, V> schema, BinaryInput input) {
      return new KeyedChange<>(schema, schema.readUpdate(input));
    }

    @Override
    public String getSchema() {
      return "with-tables<%s|%s>"
          .formatted(streamCodec.getSchema(), tables.stream().map(TableSchema::name).toList());
    }
  }
}
