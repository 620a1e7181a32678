package dev.weir.testkit.simulation;

import dev.weir.api.sink.CommitRecord;
import dev.weir.api.sink.Shard;
import java.util.List;
import java.util.Map;

/** What one transaction made visible. A row is the list of its column values. */
public record Publication(CommitRecord commit, Map<Shard, List<List<Object>>> rowsByShard) {
  /** Returns the rows of {@code stream}, shard by shard. */
  public List<List<Object>> getRows(String stream) {
    return rowsByShard.entrySet().stream()
        .filter(entry -> entry.getKey().stream().equals(stream))
        .flatMap(entry -> entry.getValue().stream())
        .toList();
  }
}
