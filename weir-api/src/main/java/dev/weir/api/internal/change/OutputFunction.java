package dev.weir.api.internal.change;

import dev.weir.api.KeyedContext;
import dev.weir.api.KeyedFunction;
import dev.weir.api.TableChange;
import dev.weir.api.state.StateRegistry;
import dev.weir.api.state.ValueState;
import java.util.Objects;

/**
 * Emits the net change of each key at a checkpoint. Its only consumer is an output stream, so it is
 * the one function of a change stream that may repeat its rows for a new sink.
 */
public final class OutputFunction<K, V>
    implements KeyedFunction<K, TableChange<K, V>, TableChange<K, V>> {
  private final RowState<V> writtenRows;

  /** The key's last change in this checkpoint. No snapshot has one. */
  private final ValueState<TableChange<K, V>> lastChange;

  public OutputFunction(StateRegistry registry, ChangeCodecs<K, V> codecs) {
    writtenRows = new RowState<>(registry, "row", codecs);
    lastChange =
        registry.declareValueState("change", codecs.createStateCodec(codecs.createChangeCodec()));
  }

  @Override
  public void processRecord(TableChange<K, V> change, KeyedContext<K, TableChange<K, V>> context) {
    lastChange.setValue(change);
    context.requestCheckpointCallback();
  }

  @Override
  public void processCheckpoint(KeyedContext<K, TableChange<K, V>> context) {
    TableChange<K, V> change = Objects.requireNonNull(lastChange.getValue());
    lastChange.clearValue();
    if (writtenRows.replaceRow(change.row())) context.emitRecord(change);
  }

  @Override
  public void processSavedKey(KeyedContext<K, TableChange<K, V>> context) {
    V row = writtenRows.getRow();
    if (row != null) context.emitRecord(new TableChange<>(context.getKey(), row));
  }
}
