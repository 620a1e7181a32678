package dev.weir.api.internal;

import dev.weir.api.JobHaltedException;

/** Refuses a change of one state while it is being iterated, before the change has any effect. */
public final class IterationGuard {
  private final String stateName;
  private final String methodName;
  private int openCount;

  public IterationGuard(String stateName, String methodName) {
    this.stateName = stateName;
    this.methodName = methodName;
  }

  public void runIteration(Runnable iteration) {
    openCount++;
    try {
      iteration.run();
    } finally {
      openCount--;
    }
  }

  public void checkChangeAllowed() {
    if (openCount > 0) {
      throw new JobHaltedException(
          "The action of %s changes the state %s that it iterates. Upgrade to a job that applies its changes after the iteration."
              .formatted(methodName, stateName));
    }
  }
}
