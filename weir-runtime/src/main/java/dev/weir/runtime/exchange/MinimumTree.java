package dev.weir.runtime.exchange;

import java.util.Arrays;

/** An array whose minimum is updated in logarithmic time. */
final class MinimumTree {
  /** Node {@code n} is the minimum of nodes {@code 2n} and {@code 2n + 1}; the leaves come last. */
  private final long[] nodes;

  MinimumTree(int valueCount, long initialValue) {
    nodes = new long[2 * valueCount];
    Arrays.fill(nodes, initialValue);
  }

  void setValue(int index, long value) {
    int node = nodes.length / 2 + index;
    nodes[node] = value;
    for (node /= 2; node > 0; node /= 2)
      nodes[node] = Math.min(nodes[2 * node], nodes[2 * node + 1]);
  }

  long getMinimum() {
    return nodes[1];
  }
}
