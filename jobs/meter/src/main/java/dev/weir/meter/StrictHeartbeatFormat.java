package dev.weir.meter;

import dev.weir.api.internal.AmbiguousRecordException;
import dev.weir.api.source.FieldValues;
import dev.weir.api.source.InputFormat;
import dev.weir.api.source.InvalidRecordException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Rejects a record that would be a heartbeat, but may be a reading: one with a JSON null in a field
 * of a reading, or with a further field that the user has not declared, which may be a reading's
 * field under another name, or an envelope.
 */
final class StrictHeartbeatFormat implements InputFormat<InputRecord> {
  /** The value of {@code --heartbeat-fields} in a job that was saved without it. */
  static final String UNDECIDED = "?";

  private final InputFormat<InputRecord> format;

  /** Negative if {@code format} reads only heartbeats. */
  private final int meterIdIndex;

  /** The names and Protobuf numbers of {@code --heartbeat-fields}. */
  private final List<String> declaredFields;

  StrictHeartbeatFormat(InputFormat<InputRecord> format, List<String> declaredFields) {
    this.declaredFields = declaredFields;
    this.format = format;
    meterIdIndex = format.getFieldNames().indexOf("meter_id");
  }

  @Override
  public InputRecord decodeFields(FieldValues fields) throws InvalidRecordException {
    if (meterIdIndex < 0 || !fields.hasString(meterIdIndex)) checkFurtherFields(fields);
    return decodeRecord(fields);
  }

  private InputRecord decodeRecord(FieldValues fields) throws InvalidRecordException {
    InputRecord record = format.decodeFields(fields);
    if (record instanceof Heartbeat heartbeat) checkNoNull(fields, heartbeat);
    return record;
  }

  private void checkFurtherFields(FieldValues fields) throws InvalidRecordException {
    String name = fields.findUnknownField(declaredFields).orElse(null);
    if (name != null) {
      String cause =
          "meter_id is absent, and the field %.64s is not in --heartbeat-fields, so this may be a reading under other names or in an envelope"
              .formatted(name.replaceAll("[^\\p{L}\\p{N}\\p{P} ]", "?"));
      // Such a job has taken these records for heartbeats, and its clocks may depend on them.
      if (declaredFields.contains(UNDECIDED)
          && !fields.hasUnknownStructure()
          && decodeRecord(fields) instanceof Heartbeat)
        throw new AmbiguousRecordException(
            cause
                + ". Run weir stop, and then weir resume --heartbeat-fields with the further fields of the heartbeats, or with none to reject such records; under weir run, add --upgrade and that flag");
      throw new InvalidRecordException(cause);
    }
    List<String> names = getFieldNames();
    for (int index = 0; index < names.size(); index++) {
      if (!names.get(index).equals("received_at") && fields.isInUnknownStructure(index))
        throw new InvalidRecordException(
            "meter_id is absent, and a further field contains %s, so this may be a reading in an envelope"
                .formatted(names.get(index)));
    }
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
    formats.replaceAll((_, permitted) -> new StrictHeartbeatFormat(permitted, declaredFields));
    return formats;
  }
}
