package dev.weir.tools.io;

import java.util.List;
import java.util.Locale;

/** The job's output streams and their fields. The first field is the key of the stream. */
public enum RowStream {
  BILLING("meter_id,period,import_milliwh,peak_import_milliwh,export_milliwh,reading_count"),
  USAGE("meter_id,window_start,revision,import_milliwh,export_milliwh,reading_count"),
  ALARMS("feeder_id,minute_start,state,load_w"),
  REJECTED("partition,offset,reason,detail");

  @SuppressWarnings("ImmutableEnumChecker") // List.of is immutable.
  private final List<String> fieldNames;

  RowStream(String fieldNames) {
    this.fieldNames = List.of(fieldNames.split(","));
  }

  public String getName() {
    return name().toLowerCase(Locale.ROOT);
  }

  public List<String> getFieldNames() {
    return fieldNames;
  }
}
