package dev.weir.api;

import java.util.List;

/**
 * A streaming job. A jar lists its jobs in {@code META-INF/services/dev.weir.api.Job}.
 *
 * <p>Every process calls {@link #buildPipeline} with the same arguments and must get the same
 * graph, so the method must not depend on anything else or open a connection.
 */
public interface Job {
  /** Returns the name that selects this job on the command line. */
  String getName();

  /**
   * Builds the job's graph.
   *
   * @throws ConfigurationException if an argument is missing or invalid
   */
  Pipeline buildPipeline(JobArguments arguments);

  /** Returns the rows from which {@code weir state import} builds the job's first state. */
  default List<ImportInput<?>> listImportInputs(JobArguments arguments) {
    return List.of();
  }
}
