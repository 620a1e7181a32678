package dev.weir.api.internal.change;

import dev.weir.api.KeyedContext;
import dev.weir.api.TableChange;
import dev.weir.api.TwoInputFunction;
import dev.weir.api.state.StateRegistry;
import org.jspecify.annotations.Nullable;

/** Joins two change streams that have the same key. */
public final class KeyJoinFunction<K, V, U, R>
    implements TwoInputFunction<K, TableChange<K, V>, TableChange<K, U>, TableChange<K, R>> {
  private final RowState<V> leftRows;
  private final RowState<U> rightRows;
  private final RowJoiner<V, U, R> joiner;

  public KeyJoinFunction(
      StateRegistry registry,
      ChangeCodecs<K, V> left,
      ChangeCodecs<K, U> right,
      RowJoiner<V, U, R> joiner) {
    leftRows = new RowState<>(registry, "left", left);
    rightRows = new RowState<>(registry, "right", right);
    this.joiner = joiner;
  }

  @Override
  public void processFirst(TableChange<K, V> change, KeyedContext<K, TableChange<K, R>> context) {
    if (leftRows.replaceRow(change.row()))
      emitResult(change.key(), change.row(), rightRows.getRow(), context);
  }

  @Override
  public void processSecond(TableChange<K, U> change, KeyedContext<K, TableChange<K, R>> context) {
    if (!rightRows.replaceRow(change.row())) return;
    V left = leftRows.getRow();
    if (left != null) emitResult(change.key(), left, change.row(), context);
  }

  private void emitResult(
      K key, @Nullable V left, @Nullable U right, KeyedContext<K, TableChange<K, R>> context) {
    context.emitRecord(
        ChangeCodecs.createChange(key, left == null ? null : joiner.joinRows(left, right)));
  }
}
