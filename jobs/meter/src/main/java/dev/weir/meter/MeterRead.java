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
    List<BillingRow> bills = meter.listBills(request.key()).reversed();
    long latestStart = meter.getState().windowIndex() * Intervals.WINDOW_MILLIS;
    TimeRange range = request.range();
    long[] starts =
        range == null ? new long[] {latestStart} : range.listTimes(Intervals.WINDOW_MILLIS);
    List<Integer> windowIndexes = new ArrayList<>();
    boolean isTruncated = false;
    for (long start : starts) {
      if (start < 0 || start > latestStart) continue;
      int windowIndex = Intervals.computeWindowIndex(start);
      if (start < latestStart) {
        isTruncated |= meter.hasWindowExpired(windowIndex);
        meter.prefetchWindow(windowIndex);
      }
      windowIndexes.add(windowIndex);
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
