package dev.weir.meter;

import dev.weir.api.OutputTag;
import dev.weir.api.RecordContext;
import dev.weir.api.sink.RowFormat;
import dev.weir.api.source.InvalidRecord;

/** A row of the {@code rejected} stream. */
public record RejectedRow(int partition, long offset, String reason, String detail) {
  public static final OutputTag<RejectedRow> TAG = new OutputTag<>("rejected");
  public static final RowFormat<RejectedRow> FORMAT = RowFormat.forRecord(RejectedRow.class);

  /** Why a valid reading is rejected. */
  public enum Reason {
    FUTURE("future", "timestamp is more than 5 minutes after received_at"),
    EXPIRED("expired", "the window is older than the retention"),
    ERASED("expired", "the meter was erased with this window or a later one"),
    DUPLICATE("duplicate", "the meter already has a reading with this timestamp");

    private final String label;
    private final String cause;
    private final String eventName;

    Reason(String label, String cause) {
      this.label = label;
      this.cause = cause;
      eventName = "rejected_" + label;
    }
  }

  public static RejectedRow fromInvalidRecord(InvalidRecord record) {
    return new RejectedRow(record.partition(), record.offset(), "invalid", record.detail());
  }

  /** Emits the row for the current record of {@code context}. */
  static void rejectReading(Reading reading, Reason reason, RecordContext<?> context) {
    rejectFields(reading.describeFields(), reason, context);
  }

  /** Like {@link #rejectReading}, for a reading whose fields are given as text. */
  public static void rejectFields(String fields, Reason reason, RecordContext<?> context) {
    context.countEvent(reason.eventName);
    String detail = reason.cause + ": " + fields;
    context.emitRecord(
        TAG, new RejectedRow(context.getPartition(), context.getOffset(), reason.label, detail));
  }
}
