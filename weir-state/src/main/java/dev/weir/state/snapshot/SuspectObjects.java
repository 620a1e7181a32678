package dev.weir.state.snapshot;

import dev.weir.state.table.TableLocation;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;

/**
 * The objects that a read or a listing has found missing or damaged. It belongs to the worker, so
 * it outlives the attempt that a failed read ends. Thread-safe.
 */
public final class SuspectObjects {
  /** A name that is evicted, and is still referenced, is reported again by the next listing. */
  private static final int MAX_NAME_COUNT = 50_000;

  /** Object names are relative to a job, and a bundle has the tables of several stores. */
  private record TableId(String jobId, int offset) {}

  /** The latest report of an object, and its tables that were found intact after that report. */
  private record Report(long number, Set<TableId> verifiedTables) {}

  private final SequencedMap<String, Report> reportsByName = new LinkedHashMap<>();
  private final Map<String, Long> verifiedTableCountsByJobId = new HashMap<>();
  private long reportCount;

  public synchronized void reportNames(Collection<String> names) {
    reportCount++;
    for (String name : names) {
      reportsByName.putLast(name, new Report(reportCount, new HashSet<>()));
      if (reportsByName.size() > MAX_NAME_COUNT) reportsByName.pollFirstEntry();
    }
  }

  synchronized long getReportCount() {
    return reportCount;
  }

  /** Returns whether a report after the first {@code checkedCount} ones has {@code name}. */
  synchronized boolean isReportedAfter(String name, long checkedCount) {
    Report report = reportsByName.get(name);
    return report != null && report.number() > checkedCount;
  }

  /** Returns whether the table's object was reported, and the table was not verified since. */
  synchronized boolean needsVerification(String jobId, TableLocation location) {
    Report report = reportsByName.get(location.objectName());
    return report != null
        && !report.verifiedTables().contains(new TableId(jobId, location.offset()));
  }

  /** Records an intact table. {@code startCount} is {@link #getReportCount} before its read. */
  synchronized void recordVerification(String jobId, TableLocation location, long startCount) {
    verifiedTableCountsByJobId.merge(jobId, 1L, Long::sum);
    Report report = reportsByName.get(location.objectName());
    if (report != null && report.number() <= startCount)
      report.verifiedTables().add(new TableId(jobId, location.offset()));
  }

  public synchronized long getVerifiedTableCount(String jobId) {
    return verifiedTableCountsByJobId.getOrDefault(jobId, 0L);
  }
}
