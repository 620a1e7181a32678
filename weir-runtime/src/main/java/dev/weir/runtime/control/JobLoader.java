package dev.weir.runtime.control;

import dev.weir.api.JobArguments;
import dev.weir.api.Pipeline;
import java.io.IOException;

/** Builds a job's graph on a worker. */
@FunctionalInterface
public interface JobLoader {
  /**
   * Loads the job of {@code definition} and builds its pipeline from {@code arguments}. May block.
   * One scope should give the same classes each time, so that compiled code survives a recovery.
   */
  Pipeline loadPipeline(JobDefinition definition, JobArguments arguments) throws IOException;

  /** Returns a loader that shares no class of a jar, and so no static field, with another. */
  default JobLoader createScope() {
    return this;
  }

  /**
   * Removes the process-wide references to the classes of this scope, which has no further users.
   * Does not block.
   */
  default void closeScope() {}

  /** Returns the context class loader for calls into the code of {@code definition}. May block. */
  default ClassLoader getContextClassLoader(JobDefinition definition) throws IOException {
    return Thread.currentThread().getContextClassLoader();
  }

  /**
   * Makes the next load of {@code definition} use new classes. The JVM never repeats a static
   * initializer that has failed. Does not block.
   */
  default void forgetClasses(JobDefinition definition) {}
}
