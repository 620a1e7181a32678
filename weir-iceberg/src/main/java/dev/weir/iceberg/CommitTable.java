package dev.weir.iceberg;

import dev.weir.api.sink.OutputSchema;
import dev.weir.api.sink.RowFormat;
import java.util.List;
import org.apache.iceberg.Table;

/** The table that has a row for each complete publication, and holds the {@link CommitState}. */
public final class CommitTable {
  public static final String NAME = "weir_commits";
  public static final String RECORD_COLUMN = "commit_record";

  static final String STATE_PROPERTY = "weir.state";
  static final OutputSchema<String> STREAM =
      new OutputSchema<>(
          NAME, new RowFormat<String>().withString(RECORD_COLUMN, json -> json), List.of(), false);

  private CommitTable() {}

  static CommitState readState(Table table) {
    String text = table.properties().get(STATE_PROPERTY);
    return text == null ? CommitState.INITIAL : CommitState.decodeState(text);
  }
}
