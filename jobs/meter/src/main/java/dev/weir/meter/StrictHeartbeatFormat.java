package dev.weir.meter;

import dev.weir.api.source.FieldValues;
import dev.weir.api.source.InputFormat;
import dev.weir.api.source.InvalidRecordException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Rejects a record that would be a heartbeat, but may be a reading: one with a JSON null in a field
 * of a reading, or with an object or array, which may be an envelope.
 */
final class StrictHeartbeatFormat implements InputFormat<InputRecord> {
  private final InputFormat<InputRecord> format;

  /** Negative if {@code format} reads only heartbeats. */
  private final int meterIdIndex;

  StrictHeartbeatFormat(InputFormat<InputRecord> format) {
    this.format = format;
    meterIdIndex = format.getFieldNames().indexOf("meter_id");
  }

  @Override
  public InputRecord decodeFields(FieldValues fields) throws InvalidRecordException {
    if (fields.hasUnknownStructure() && (meterIdIndex < 0 || !fields.hasString(meterIdIndex))) {
      throw new InvalidRecordException(
          "meter_id is absent, and a field holds an object or an array, which may be a reading in an envelope");
    }
    InputRecord record = format.decodeFields(fields);
    if (record instanceof Heartbeat heartbeat) checkNoNull(fields, heartbeat);
    return record;
  }

  private void checkNoNull(FieldValues fields, Heartbeat heartbeat) throws InvalidRecordException {
    List<String> names = getFieldNames();
    for (int index = 0; index < names.size(); index++) {
      if (fields.isNull(index))
        throw new InvalidRecordException(
            names.get(index) + " is null: received_at=" + heartbeat.receivedAt());
    }
  }

  @Override
  public List<String> getFieldNames() {
    return format.getFieldNames();
  }

  @Override
  public List<String> getTypeNames() {
    return format.getTypeNames();
  }

  @Override
  public Map<String, InputFormat<InputRecord>> getPermittedFormats() {
    Map<String, InputFormat<InputRecord>> formats = new TreeMap<>(format.getPermittedFormats());
    formats.replaceAll((_, permitted) -> new StrictHeartbeatFormat(permitted));
    return formats;
  }
}
