package dev.weir.runtime.exchange;

import java.util.stream.IntStream;

/**
 * The paths between the workers of an attempt. In a small cluster each worker sends to each other.
 * A large one is a square grid: a record travels along its sender's row to its receiver's column,
 * and then along that column. A barrier then costs each worker {@code 2 * sqrt(workerCount)} frames
 * instead of {@code workerCount}, and each byte is sent twice (journal/exchange.md).
 *
 * <p>Invariant: there is one path for each pair of workers, so records keep their order.
 */
record Routes(int workerCount, int columnCount) {
  private static final int MAX_DIRECT_WORKER_COUNT = 16;

  static Routes createRoutes(int workerCount) {
    return new Routes(
        workerCount,
        workerCount <= MAX_DIRECT_WORKER_COUNT
            ? workerCount
            : (int) Math.ceil(Math.sqrt(workerCount)));
  }

  int countHops() {
    return columnCount == workerCount ? 1 : 2;
  }

  /** Returns the number of other workers to which a worker sends, in a full row and column. */
  int countLinks() {
    return columnCount - 1 + Math.ceilDiv(workerCount, columnCount) - 1;
  }

  /** Returns the most workers that send to one in {@code hop}. */
  int countMaxSenders(int hop) {
    return hop == 0
        ? columnCount + workerCount % columnCount
        : Math.ceilDiv(workerCount, columnCount);
  }

  /** Returns where {@code worker} sends, in {@code hop}, what is meant for {@code destination}. */
  int findNextWorker(int hop, int worker, int destination) {
    if (hop > 0) return destination;
    int relay = worker - worker % columnCount + destination % columnCount;
    return relay < workerCount ? relay : relay - columnCount; // The last row may be incomplete.
  }

  /** Returns the workers to which {@code worker} sends in {@code hop}, in ascending order. */
  int[] listReceivers(int hop, int worker) {
    return IntStream.range(0, workerCount).filter(other -> isLinked(hop, worker, other)).toArray();
  }

  /** Returns the workers that send to {@code worker} in {@code hop}, in ascending order. */
  int[] listSenders(int hop, int worker) {
    return IntStream.range(0, workerCount).filter(other -> isLinked(hop, other, worker)).toArray();
  }

  private boolean isLinked(int hop, int sender, int receiver) {
    return hop == 0
        ? findNextWorker(hop, sender, receiver) == receiver
        : sender % columnCount == receiver % columnCount;
  }
}
