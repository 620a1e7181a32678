package dev.weir.testkit;

import dev.weir.api.sink.Column;
import dev.weir.api.sink.CommitRecord;
import dev.weir.api.sink.OutputSchema;
import dev.weir.api.sink.RowFormat;
import dev.weir.testkit.simulation.Publication;
import dev.weir.testkit.simulation.SimulatedSink;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The published output of a finished job. A row maps each column name to a {@link Long}, {@link
 * Double}, {@link Boolean} or {@link String}, or to null.
 */
public final class JobResult {
  private final List<OutputSchema<?>> schemas;
  private final List<Publication> publications;
  private final long recoveryCount;

  JobResult(SimulatedSink sink, long recoveryCount) {
    schemas = List.copyOf(sink.getSchemas());
    publications = List.copyOf(sink.getPublications());
    this.recoveryCount = recoveryCount;
  }

  /**
   * Returns every row of an append stream, or the last row of each key of an upsert stream that was
   * not deleted. Only rows with an equal order column are in a defined order.
   */
  public List<Map<String, @Nullable Object>> getRows(String stream) {
    OutputSchema<?> schema = findSchema(stream);
    List<Map<String, @Nullable Object>> rows = readRows(schema, publications);
    if (!schema.isUpsert()) return rows;
    Map<List<?>, Map<String, @Nullable Object>> rowsByKey = new LinkedHashMap<>();
    for (Map<String, @Nullable Object> row : rows) {
      List<?> key = schema.keyColumns().stream().map(Column::name).map(row::get).toList();
      if (schema.format().deleteFlag() != null && row.containsKey(RowFormat.DELETE_FLAG_NAME))
        rowsByKey.remove(key);
      else rowsByKey.put(key, row);
    }
    return List.copyOf(rowsByKey.values());
  }

  /**
   * Returns the rows of {@code stream} that were published with {@code commit}. A delete has its
   * key columns, and {@code weir_deleted} as true.
   */
  public List<Map<String, @Nullable Object>> getRows(String stream, CommitRecord commit) {
    return readRows(
        findSchema(stream),
        publications.stream().filter(publication -> publication.commit().equals(commit)).toList());
  }

  /** Returns the commit record of each published checkpoint, oldest first. */
  public List<CommitRecord> getCommits() {
    return publications.stream().map(Publication::commit).toList();
  }

  /** Returns how often the job's tasks were restarted. */
  public long getRecoveryCount() {
    return recoveryCount;
  }

  private OutputSchema<?> findSchema(String stream) {
    for (OutputSchema<?> schema : schemas) {
      if (schema.name().equals(stream)) return schema;
    }
    throw new IllegalArgumentException(
        "The job has no stream \"%s\"; expected one of %s"
            .formatted(stream, schemas.stream().map(OutputSchema::name).toList()));
  }

  private static List<Map<String, @Nullable Object>> readRows(
      OutputSchema<?> schema, List<Publication> publications) {
    return publications.stream()
        .flatMap(publication -> publication.getRows(schema.name()).stream())
        .map(values -> createRow(schema, values))
        .toList();
  }

  private static Map<String, @Nullable Object> createRow(
      OutputSchema<?> schema, List<Object> values) {
    Map<String, @Nullable Object> row = new LinkedHashMap<>();
    List<? extends Column<?>> columns = schema.format().columns();
    boolean isDelete = values.size() > columns.size();
    for (int index = 0; index < columns.size(); index++) {
      Object value = values.get(index);
      if (!value.equals(SimulatedSink.NULL_VALUE)) row.put(columns.get(index).name(), value);
      else if (!isDelete) row.put(columns.get(index).name(), null);
    }
    if (isDelete) row.put(RowFormat.DELETE_FLAG_NAME, true);
    return Collections.unmodifiableMap(row);
  }
}
