package dev.weir.runtime.protocol;

import dev.weir.api.JobHaltedException;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The key columns of an upsert stream that have held one part of the function's key in all rows of
 * some tasks. If one column remains for all tasks, no two of them have a row with the same key.
 *
 * @param part names the key's class and part
 * @param columnMask has a bit for the index of each such key column
 */
public record UpsertKeyColumns(String stream, String part, long columnMask) {
  /** Returns one entry for each part, with the columns that all of its entries have. */
  public static List<UpsertKeyColumns> intersectColumns(Collection<UpsertKeyColumns> entries) {
    Map<List<String>, UpsertKeyColumns> entriesByPart = new LinkedHashMap<>();
    for (UpsertKeyColumns entry : entries) {
      entriesByPart.merge(
          List.of(entry.stream, entry.part),
          entry,
          (first, second) ->
              new UpsertKeyColumns(first.stream, first.part, first.columnMask & second.columnMask));
    }
    return List.copyOf(entriesByPart.values());
  }

  /** Returns a halt if no column holds some part in all of {@code entries}. */
  public static Optional<JobHaltedException> findConflict(Collection<UpsertKeyColumns> entries) {
    return intersectColumns(entries).stream()
        .filter(entry -> entry.columnMask == 0)
        .findFirst()
        .map(
            entry ->
                createHalt(entry.stream, "no key column holds the function's key in all rows"));
  }

  public static JobHaltedException createHalt(String stream, String cause) {
    return new JobHaltedException(
        "Cannot confirm that one task writes each key of the upsert stream %s: %s. Upgrade to a job that calls writeShuffledUpserts (for a group, writeUpsertsByDerivedKey) instead of writeUpserts for that stream."
            .formatted(stream, cause));
  }
}
