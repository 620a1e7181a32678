package dev.weir.runtime.coordinator.context;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * How much work of {@link StoreRequests} may be in flight in the whole cluster while jobs run. A
 * checkpoint whose uploads are slower than they are without that work halves the window, and any
 * other enlarges it. Runs in the leader's event loop. See journal/store-load.md.
 *
 * <p>Invariant: the size is at least {@link #MIN_SIZE}. Uploads that are slow even then become the
 * job's baseline, so that the window grows again.
 */
final class StoreWindow {
  static final int MIN_SIZE = 2;

  /** The size while no job runs, and the most with which an operation starts beside one. */
  static final int MAX_INITIAL_SIZE = 24;

  /** One unit takes about this long on a small store. */
  private static final int MILLIS_PER_UNIT = 25;

  private static final int BASELINE_SAMPLE_COUNT = 5;
  private static final long MIN_TOLERANCE_MILLIS = 100;
  private static final int INTERVAL_TOLERANCE_DIVISOR = 10;
  private static final int BASELINE_TOLERANCE_DIVISOR = 4;

  private static final class JobUploads {
    /** The median upload times of the latest checkpoints that other work has not delayed. */
    final Deque<Long> baselineMillis = new ArrayDeque<>();

    /** The upload time of each worker that has acknowledged {@link #checkpoint}. */
    final List<Long> uploadMillis = new ArrayList<>();

    long checkpoint;

    /** By how much the uploads may exceed their baseline. */
    long toleranceMillis;

    boolean isSlow(long millis) {
      if (baselineMillis.isEmpty()) return true;
      long baseline = computeMedian(baselineMillis);
      return millis > baseline + Math.max(toleranceMillis, baseline / BASELINE_TOLERANCE_DIVISOR);
    }
  }

  private final Map<String, JobUploads> uploadsByJobId = new HashMap<>();
  private int size = MAX_INITIAL_SIZE;

  int getSize() {
    return size;
  }

  boolean hasRunningJob() {
    return !uploadsByJobId.isEmpty();
  }

  void retainJobs(Set<String> activeJobIds) {
    uploadsByJobId.keySet().retainAll(activeJobIds);
    if (!hasRunningJob()) size = MAX_INITIAL_SIZE;
  }

  /** {@code usedSize} is the work in flight. With {@code isMinimal}, no window could reduce it. */
  void recordUpload(StoreRequests.Upload upload, int usedSize, boolean isMinimal) {
    JobUploads job = uploadsByJobId.computeIfAbsent(upload.jobId(), _ -> new JobUploads());
    if (job.checkpoint != upload.checkpoint()) job.uploadMillis.clear();
    job.checkpoint = upload.checkpoint();
    job.toleranceMillis =
        Math.max(MIN_TOLERANCE_MILLIS, upload.intervalMillis() / INTERVAL_TOLERANCE_DIVISOR);
    job.uploadMillis.add(upload.millis());
    if (job.uploadMillis.size() != upload.workerCount()) return;
    // The slowest upload varies too much without a cause in the store.
    long millis = computeMedian(job.uploadMillis);
    // Even the least work may have raised the baseline, which a faster checkpoint then disproves.
    if (isMinimal
        || (!job.baselineMillis.isEmpty() && millis < computeMedian(job.baselineMillis))) {
      job.baselineMillis.add(millis);
      if (job.baselineMillis.size() > BASELINE_SAMPLE_COUNT) job.baselineMillis.remove();
    }
    if (!job.isSlow(millis))
      size = Math.min(size + Math.ceilDiv(size, 2), Math.max(computeInitialSize(), 2 * usedSize));
    // Above the size, the requests from before the previous reduction have not ended yet.
    else if (usedSize > 0 && usedSize <= size) size = Math.max(MIN_SIZE, usedSize / 2);
  }

  private int computeInitialSize() {
    long millis =
        uploadsByJobId.values().stream().mapToLong(job -> job.toleranceMillis).min().orElseThrow();
    return (int) Math.min(MAX_INITIAL_SIZE, millis / MILLIS_PER_UNIT);
  }

  private static long computeMedian(Collection<Long> values) {
    return values.stream().sorted().toList().get(values.size() / 2);
  }
}
