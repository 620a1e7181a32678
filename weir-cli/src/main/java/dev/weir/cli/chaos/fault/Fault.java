package dev.weir.cli.chaos.fault;

import java.io.IOException;

/** One kind of fault. */
record Fault(String name, Action action) {
  /** Injects the fault, and returns when it is repaired. */
  @FunctionalInterface
  interface Action {
    /** Returns what was hit, such as a node's name. */
    String injectFault(FaultContext context) throws IOException, InterruptedException;
  }
}
