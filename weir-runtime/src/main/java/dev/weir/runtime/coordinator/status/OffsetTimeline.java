package dev.weir.runtime.coordinator.status;

import java.util.ArrayList;
import java.util.List;

/**
 * How the end offset of one partition grew over time, as a bounded polyline. It tells when a record
 * was appended.
 *
 * <p>Invariant: neither times nor offsets decrease from one point to the next.
 */
final class OffsetTimeline {
  static final int MAX_POINT_COUNT = 32;

  record Point(long millis, long offset) {}

  private final List<Point> points = new ArrayList<>();

  OffsetTimeline(List<Point> initialPoints) {
    initialPoints.forEach(this::addPoint);
  }

  /**
   * Ignores a point with another offset at an earlier time than the last one. An earlier time for
   * the last offset replaces the later ones, because a reader that finds its connection dead
   * withdraws them. A lower offset at a later time limits all points, because the records from it
   * on do not exist, as after a source has got another location.
   */
  void addPoint(Point point) {
    while (!points.isEmpty()
        && point.offset() == points.getLast().offset()
        && point.millis() < points.getLast().millis()
        && canReplaceLast(point)) points.removeLast();
    if (!points.isEmpty() && point.millis() < getLastMillis()) return;
    if (!points.isEmpty() && point.offset() < points.getLast().offset())
      points.replaceAll(old -> new Point(old.millis(), Math.min(old.offset(), point.offset())));
    points.add(point);
    reducePoints(points, MAX_POINT_COUNT);
  }

  private boolean canReplaceLast(Point point) {
    if (points.size() == 1) return true;
    Point previous = points.get(points.size() - 2);
    return previous.offset() == point.offset() || previous.millis() <= point.millis();
  }

  /** Returns whether the last point has the offset of {@code point}, and no later time. */
  boolean hasReachedEarlier(Point point) {
    return points.getLast().offset() == point.offset() && getLastMillis() <= point.millis();
  }

  long getLastMillis() {
    return points.getLast().millis();
  }

  /**
   * Returns when the record at {@code offset} was appended, or {@link Long#MAX_VALUE} if it is not
   * known to exist. A record from before the first point gets that point's time, and so does the
   * first record after any point.
   */
  long findAppendMillis(long offset) {
    for (int index = 0; index < points.size(); index++) {
      Point point = points.get(index);
      if (point.offset() > offset)
        return index == 0
            ? point.millis()
            : interpolateMillis(points.get(index - 1), point, offset);
    }
    return Long.MAX_VALUE;
  }

  /** Drops the points that no record from {@code offset} on needs. */
  void dropPointsBefore(long offset) {
    while (points.size() > 1 && points.get(1).offset() <= offset) points.removeFirst();
  }

  /** Returns an approximation with at most {@code maxCount} points, which is at least 2. */
  List<Point> listPoints(int maxCount) {
    List<Point> reduced = new ArrayList<>(points);
    reducePoints(reduced, maxCount);
    return reduced;
  }

  /** Removes the inner points whose removal changes the area under the line least. */
  private static void reducePoints(List<Point> line, int maxCount) {
    while (line.size() > maxCount) {
      int bestIndex = 1;
      for (int index = 2; index < line.size() - 1; index++) {
        if (computeArea(line, index) < computeArea(line, bestIndex)) bestIndex = index;
      }
      line.remove(bestIndex);
    }
  }

  private static double computeArea(List<Point> line, int index) {
    Point before = line.get(index - 1);
    Point point = line.get(index);
    Point after = line.get(index + 1);
    return Math.abs(
        (double) (point.millis() - before.millis()) * (double) (after.offset() - before.offset())
            - (double) (after.millis() - before.millis())
                * (double) (point.offset() - before.offset()));
  }

  private static long interpolateMillis(Point start, Point end, long offset) {
    double fraction = (double) (offset - start.offset()) / (double) (end.offset() - start.offset());
    return start.millis() + Math.round(fraction * (double) (end.millis() - start.millis()));
  }
}
