package dev.weir.state.store;

import dev.weir.api.internal.ClassCopies;
import dev.weir.api.internal.FixedLayout;
import dev.weir.api.internal.RecordReflection;
import dev.weir.api.state.EncodedValue;
import dev.weir.api.state.ValueState;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandles;
import org.jspecify.annotations.Nullable;

/**
 * A value state that reads and overwrites the fields of a record with a {@link FixedLayout} in the
 * key's row. It is a template of {@link ClassCopies}, with one copy for each record class, so that
 * the JIT inlines it into the function and need not allocate the records.
 */
final class FixedValueState<V> implements ValueState<V> {
  /** The components of a constant record are constants too. */
  private static final FixedLayout LAYOUT =
      ClassCopies.getConstant(MethodHandles.lookup(), 0, FixedLayout.class);

  private static final int BYTE_COUNT = LAYOUT.template().length;

  private final KeySelection selection;
  private final int stateId;
  private final MemorySegment defaultBytes = Arena.ofAuto().allocate(BYTE_COUNT);

  /** Handles the values that are absent or have another size. */
  private final StoredValueState<V> general;

  FixedValueState(KeySelection selection, int stateId, StoredValueState<V> general) {
    this.selection = selection;
    this.stateId = stateId;
    this.general = general;
  }

  @Override
  public @Nullable V getValue() {
    long address = selection.findContent(stateId, BYTE_COUNT);
    if (address != 0) return readFields(address);
    return selection.hasSlot(stateId) ? general.getValue() : null;
  }

  /**
   * Reads a copy of {@code defaultValue}, because the JIT allocates a record that may come from
   * either of two branches.
   */
  @Override
  public V getValueOrDefault(V defaultValue) {
    long address = selection.findContent(stateId, BYTE_COUNT);
    if (address == 0) {
      if (selection.hasSlot(stateId) || !isComplete(defaultValue))
        return general.getValueOrDefault(defaultValue);
      address = defaultBytes.address();
      general.copyValue(defaultValue, address);
    }
    return readFields(address);
  }

  @Override
  public void setValue(V value) {
    if (isComplete(value)) writeFields(value, selection.editContent(stateId, LAYOUT.template()));
    else general.setValue(value);
  }

  @SuppressWarnings("unchecked") // The layout was derived from Class<V>.
  private V readFields(long address) {
    try {
      return (V) LAYOUT.reader().invokeExact(address);
    } catch (Throwable thrown) {
      throw RecordReflection.propagateThrowable(thrown);
    }
  }

  private boolean isComplete(V value) {
    try {
      return (boolean) LAYOUT.completenessTest().invokeExact((Object) value);
    } catch (Throwable thrown) {
      throw RecordReflection.propagateThrowable(thrown);
    }
  }

  private void writeFields(V value, long address) {
    try {
      LAYOUT.writer().invokeExact((Object) value, address);
    } catch (Throwable thrown) {
      throw RecordReflection.propagateThrowable(thrown);
    }
  }

  @Override
  public @Nullable EncodedValue editInPlace() {
    return general.editInPlace();
  }

  @Override
  public void clearValue() {
    general.clearValue();
  }
}
