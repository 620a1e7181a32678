package dev.weir.testkit.verification;

import static dev.weir.testkit.verification.Checks.checkThat;

import dev.weir.api.sink.Shard;
import dev.weir.testkit.simulation.Publication;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/** Checks each publication against the {@link LedgerModel}: the rows of P2, and P3. */
final class OutputChecker {
  private static final int MAX_REPORTED_ROW_COUNT = 5;

  private final LedgerModel model;
  private final Map<List<Object>, Long> lastOffsetsByAccountAndLog = new HashMap<>();
  private final Map<Object, Integer> shardsByAccount = new HashMap<>();

  OutputChecker(LedgerModel model) {
    this.model = model;
  }

  void checkPublication(Publication publication) {
    Set<Long> publishedAccounts = new TreeSet<>();
    publication.getRows("accounts").forEach(row -> publishedAccounts.add((Long) row.getFirst()));
    Map<String, List<List<Object>>> expectedRows =
        model.advanceTo(publication.commit(), publishedAccounts);
    Set<String> streams = new TreeSet<>(expectedRows.keySet());
    publication.rowsByShard().keySet().forEach(shard -> streams.add(shard.stream()));
    for (String stream : streams) {
      Map<List<Object>, Integer> surplusCounts = new LinkedHashMap<>();
      publication.getRows(stream).forEach(row -> surplusCounts.merge(row, 1, Integer::sum));
      expectedRows
          .getOrDefault(stream, List.of())
          .forEach(row -> surplusCounts.merge(row, -1, Integer::sum));
      surplusCounts.values().removeIf(count -> count == 0);
      if (surplusCounts.isEmpty()) continue;
      throw new AssertionError(
          "P2: stream %s of %s has the unexpected rows %s and lacks %s"
              .formatted(
                  stream,
                  publication.commit(),
                  selectRows(surplusCounts, 1),
                  selectRows(surplusCounts, -1)));
    }
    publication.rowsByShard().forEach(this::checkOrder);
  }

  private static List<List<Object>> selectRows(Map<List<Object>, Integer> surplusCounts, int sign) {
    return surplusCounts.keySet().stream()
        .filter(row -> Integer.signum(surplusCounts.get(row)) == sign)
        .limit(MAX_REPORTED_ROW_COUNT)
        .toList();
  }

  /** Checks that an account's updates stay in one shard, in the order of each log. */
  void checkOrder(Shard shard, List<List<Object>> rows) {
    if (!shard.stream().equals("updates")) return;
    for (List<Object> row : rows) {
      int firstShard = shardsByAccount.computeIfAbsent(row.getFirst(), _ -> shard.index());
      checkThat(
          firstShard == shard.index(),
          "P3: the update %s is in %s, not shard %d",
          row,
          shard,
          firstShard);
      long offset = (Long) row.get(2);
      Long lastOffset = lastOffsetsByAccountAndLog.put(row.subList(0, 2), offset);
      checkThat(
          lastOffset == null || lastOffset < offset,
          "P3: the update %s follows offset %d",
          row,
          lastOffset);
    }
  }
}
