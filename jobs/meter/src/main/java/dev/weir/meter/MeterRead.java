package dev.weir.meter;

import dev.weir.api.read.ReadRequest;
import dev.weir.api.read.StateRead;
import dev.weir.api.read.TimeRange;
import dev.weir.api.state.StateRegistry;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;

/** Answers with a meter's bills, and the windows that start in the range or else its latest one. */
final class MeterRead implements StateRead<Long> {
  private final MeterFunction meter;

  MeterRead(StateRegistry registry, MeterParameters parameters) {
    meter = new MeterFunction(registry, parameters);
  }

  @Override
  public MeterAnswer answerRequest(ReadRequest<Long> request) {
    meter.prefetchBills();
    List<BillingRow> bills = meter.listBills(request.key()).reversed();
    MeterState state = meter.getState();
    long latestStart = state.windowIndex() * Intervals.WINDOW_MILLIS;
    // An import leaves an empty window after the last one that it kept.
    boolean isImported = state.window().isEmpty() && !bills.isEmpty();
    TimeRange range = request.range();
    long[] starts =
        range != null
            ? range.listTimes(Intervals.WINDOW_MILLIS)
            : new long[] {isImported ? latestStart - Intervals.WINDOW_MILLIS : latestStart};
    List<Integer> windowIndexes = new ArrayList<>();
    boolean isTruncated = false;
    for (long start : starts) {
      if (start < 0 || start >= Intervals.END_TIME) continue;
      int windowIndex = Intervals.computeWindowIndex(start);
      if (start < latestStart || isImported) isTruncated |= meter.hasWindowExpired(windowIndex);
      if (start < latestStart) meter.prefetchWindow(windowIndex);
      if (start <= latestStart) windowIndexes.add(windowIndex);
    }
    List<MeterAnswer.WindowUsage> windows = new ArrayList<>();
    for (int windowIndex : windowIndexes) {
      Window window = meter.findWindow(windowIndex, request.watermark());
      if (!window.isEmpty()) windows.add(describeWindow(window, windowIndex));
    }
    return new MeterAnswer(bills, windows, isTruncated);
  }

  private static MeterAnswer.WindowUsage describeWindow(Window window, int windowIndex) {
    return new MeterAnswer.WindowUsage(
        Instant.ofEpochMilli(windowIndex * Intervals.WINDOW_MILLIS),
        window.isClosed() ? window.nextRevision() - 1 : null,
        window.importMilliwh(),
        window.exportMilliwh(),
        Long.bitCount(window.readingMask()));
  }
}
