package dev.weir.api.internal.operator;

import dev.weir.api.OutputTag;
import dev.weir.api.RecordContext;

/** What the built-in operators need from their task. Each {@link RecordContext} implements it. */
public interface OperatorRuntime<R> {
  @SuppressWarnings("unchecked") // A context has one output type.
  static <R> OperatorRuntime<R> fromContext(RecordContext<R> context) {
    return (OperatorRuntime<R>) context;
  }

  /** Emits a late record, unless the job has called {@code discardLateRecords}. */
  static <S> void emitLateRecord(RecordContext<?> context, OutputTag<S> tag, S record) {
    if (fromContext(context).hasConsumer(tag)) context.emitRecord(tag, record);
  }

  boolean hasConsumer(OutputTag<?> tag);

  /** Returns the name of the task's source, or "" in a task that runs a keyed function. */
  String getSourceName();

  /**
   * Returns what to add to an offset, so that it follows the offsets of the job's earlier inputs.
   */
  long getOffsetBase();

  /**
   * Emits a record that derives from several input records, so that it must not inherit the
   * position of the one that happened to arrive last. It has no partition and no offset.
   *
   * @param watermark at least the watermark of the current record
   */
  void emitDerivedRecord(R record, long watermark);
}
