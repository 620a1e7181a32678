package dev.weir.state.store;

import dev.weir.api.codec.BinaryInput;
import dev.weir.api.codec.ByteArrayOutput;
import dev.weir.api.codec.Codec;
import dev.weir.api.state.EncodedValue;
import dev.weir.api.state.ValueState;
import dev.weir.state.memory.NativeMemory;
import dev.weir.state.memory.NativeValue;
import org.jspecify.annotations.Nullable;

/** A value state: one slot of the key's row. */
final class StoredValueState<V> implements ValueState<V> {
  private final KeySelection selection;
  private final int stateId;
  private final Codec<V> codec;
  private ByteArrayOutput encodedValue = ValueBuffers.createBuffer();
  private final NativeValue view = new NativeValue();

  StoredValueState(KeySelection selection, int stateId, Codec<V> codec) {
    this.selection = selection;
    this.stateId = stateId;
    this.codec = codec;
  }

  @Override
  public @Nullable V getValue() {
    BinaryInput input = selection.readSlot(stateId);
    return input == null ? null : codec.readValue(input);
  }

  @Override
  public void setValue(V value) {
    encodedValue.truncateTo(0);
    codec.writeValue(value, encodedValue);
    ValueBuffers.checkValueLength(encodedValue.getLength());
    selection.writeSlot(stateId, encodedValue.getArray(), encodedValue.getLength());
    if (ValueBuffers.isOversized(encodedValue)) encodedValue = ValueBuffers.createBuffer();
    selection.limitChanges();
  }

  /** Writes the encoding of {@code value} to {@code address}, which must have room for it. */
  void copyValue(V value, long address) {
    encodedValue.truncateTo(0);
    codec.writeValue(value, encodedValue);
    NativeMemory.writeBytes(address, encodedValue.getArray(), 0, encodedValue.getLength());
  }

  @Override
  public @Nullable EncodedValue editInPlace() {
    return selection.editSlot(stateId, view);
  }

  @Override
  public void clearValue() {
    selection.removeSlot(stateId);
  }
}
