package dev.weir.api.internal;

import dev.weir.api.RecordContext;
import dev.weir.api.RecordFunction;

/** Marks {@link dev.weir.api.DataStream#forwardSavedKeys} in the graph. */
public final class SavedKeyForwarder<T> implements RecordFunction<T, T> {
  @Override
  public void processRecord(T record, RecordContext<T> context) {
    context.emitRecord(record);
  }
}
