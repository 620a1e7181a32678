package dev.weir.connectors.kafka.source;

import dev.weir.api.source.RecordConsumer;
import java.util.ArrayList;
import java.util.List;

/** Collects records as {@code OFFSET=VALUE} or {@code OFFSET!DETAIL}, up to a limit. */
final class RecordCollector implements RecordConsumer<String> {
  final List<String> records = new ArrayList<>();
  final List<String> rereadRecords = new ArrayList<>();
  int maxRecordCount = Integer.MAX_VALUE;
  long failedOffset = -1;

  @Override
  public boolean acceptRecord(long offset, String record) {
    return records.size() < maxRecordCount && records.add(offset + "=" + record);
  }

  @Override
  public void acceptRereadRecord(long offset, String record) {
    rereadRecords.add(record);
  }

  @Override
  public void setFailedOffset(long offset) {
    failedOffset = offset;
  }

  @Override
  public boolean acceptInvalidRecord(long offset, String detail) {
    return records.size() < maxRecordCount && records.add(offset + "!" + detail);
  }
}
