package dev.weir.testkit.verification;

import static dev.weir.testkit.verification.Checks.checkThat;

import dev.weir.api.TableChange;
import dev.weir.testkit.simulation.LogEntry;
import dev.weir.testkit.simulation.Publication;
import dev.weir.testkit.simulation.SimulatedSource;
import dev.weir.testkit.simulation.Trace;
import dev.weir.testkit.verification.LookupJob.Cause;
import dev.weir.testkit.verification.LookupJob.Event;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.ToLongBiFunction;

/** Reproduces the rows of a {@link LookupJob} from its input and its commit records alone. */
final class TableChecker {
  private static final List<String> STREAMS = List.of("first", "second");

  private final LookupJob job;
  private final Trace trace;

  /** The stream, key and timestamp of each timer that has fired. */
  private final Set<List<Object>> firedTimers = new HashSet<>();

  private Map<String, Long> backlogOffsets = Map.of();
  private Map<String, Long> previousOffsets = Map.of();

  TableChecker(LookupJob job, Trace trace) {
    this.job = job;
    this.trace = trace;
  }

  /** Records what the tables hold before the job is submitted. No row may see less. */
  void recordBacklog() {
    backlogOffsets = mapTableOffsets(SimulatedSource::getReadableEndOffset);
  }

  void checkPublication(Publication publication) {
    Map<String, Long> offsets = publication.commit().offsets();
    Map<Long, Long> keyedRows = computeRows("keyed/", job.keyedSource());
    Map<Long, Long> broadcastRows = computeRows("broadcast/", job.broadcastSource());
    long broadcastSum = broadcastRows.values().stream().mapToLong(Long::longValue).sum();
    List<Event> events = listEvents(previousOffsets, offsets);
    for (String stream : STREAMS) {
      List<Long> recordIds = new ArrayList<>();
      for (List<Object> row : publication.getRows(stream)) {
        long key = (Long) row.get(2);
        List<Long> expected =
            List.of(
                keyedRows.getOrDefault(key, LookupJob.NO_ROW),
                broadcastRows.getOrDefault(key % LookupJob.BROADCAST_KEY_COUNT, LookupJob.NO_ROW),
                broadcastSum);
        checkThat(
            row.subList(3, 6).equals(expected),
            "The row %s of %s differs from %s, the tables at the previous offsets %s",
            row,
            publication.commit(),
            expected,
            previousOffsets);
        checkThat(
            coversOffsets(backlogOffsets),
            "The row %s saw the tables at %s, before their ends %s",
            row,
            previousOffsets,
            backlogOffsets);
        Cause cause = Cause.valueOf((String) row.getFirst());
        if (cause == Cause.RECORD) recordIds.add((Long) row.get(1));
        if (cause == Cause.TIMER) firedTimers.add(List.of(stream, key, row.get(1)));
      }
      List<Long> expectedIds = events.stream().map(Event::id).sorted().toList();
      checkThat(
          recordIds.stream().sorted().toList().equals(expectedIds),
          "%s has the events %s, expected %s",
          publication.commit(),
          recordIds,
          expectedIds);
    }
    previousOffsets = offsets;
    if (!events.isEmpty() && !computeRows("keyed/", job.keyedSource()).equals(keyedRows))
      trace.countEvent("tables: keyed changes beside records", offsets);
    if (!events.isEmpty()
        && !computeRows("broadcast/", job.broadcastSource()).equals(broadcastRows))
      trace.countEvent("tables: broadcast changes beside records", offsets);
  }

  /** Returns whether the stream is published, and the tables too unless the job ends with it. */
  boolean isComplete() {
    SimulatedSource<Event> events = job.events();
    for (int partition = 0; partition < events.getPartitionCount(); partition++) {
      if (!coversOffsets(Map.of("" + partition, (long) events.getEntries(partition).size())))
        return false;
    }
    return events.isBounded()
        || coversOffsets(
            mapTableOffsets((source, partition) -> source.getEntries(partition).size()));
  }

  /** Checks that no table has held back a timer that the stream's watermark has reached. */
  void checkTimers() {
    List<Event> events = listEvents(Map.of(), previousOffsets);
    long watermark =
        job.events().isBounded()
            ? Long.MAX_VALUE
            : events.stream().mapToLong(Event::time).max().orElseThrow();
    for (Event event : events) {
      long timestamp = event.time() + LookupJob.TIMER_DELAY_MILLIS;
      for (String stream : STREAMS) {
        checkThat(
            firedTimers.contains(List.of(stream, event.key(), timestamp)) == timestamp <= watermark,
            "The timer of %s in %s does not agree with the watermark %d",
            event,
            stream,
            watermark);
      }
    }
  }

  private boolean coversOffsets(Map<String, Long> offsets) {
    return offsets.entrySet().stream()
        .allMatch(entry -> previousOffsets.getOrDefault(entry.getKey(), 0L) >= entry.getValue());
  }

  private Map<String, Long> mapTableOffsets(
      ToLongBiFunction<SimulatedSource<?>, Integer> selector) {
    Map<String, Long> offsets = new TreeMap<>();
    Map.of("keyed/", job.keyedSource(), "broadcast/", job.broadcastSource())
        .forEach(
            (prefix, source) -> {
              for (int partition = 0; partition < source.getPartitionCount(); partition++)
                offsets.put(prefix + partition, selector.applyAsLong(source, partition));
            });
    return offsets;
  }

  private Map<Long, Long> computeRows(
      String prefix, SimulatedSource<TableChange<Long, Long>> source) {
    Map<Long, Long> rows = new HashMap<>();
    for (TableChange<Long, Long> change : listRecords(prefix, source, Map.of(), previousOffsets))
      rows.compute(change.key(), (_, _) -> change.row());
    return rows;
  }

  private List<Event> listEvents(Map<String, Long> startOffsets, Map<String, Long> endOffsets) {
    return listRecords("", job.events(), startOffsets, endOffsets);
  }

  private static <T> List<T> listRecords(
      String prefix,
      SimulatedSource<T> source,
      Map<String, Long> startOffsets,
      Map<String, Long> endOffsets) {
    List<T> records = new ArrayList<>();
    for (int partition = 0; partition < source.getPartitionCount(); partition++) {
      int start = startOffsets.getOrDefault(prefix + partition, 0L).intValue();
      int end = endOffsets.getOrDefault(prefix + partition, 0L).intValue();
      for (LogEntry<T> entry : source.getEntries(partition).subList(start, end)) {
        if (entry instanceof LogEntry.Valid<T>(T record)) records.add(record);
      }
    }
    return records;
  }
}
