package dev.weir.runtime.coordinator.read;

import dev.weir.runtime.checkpoint.JobShape;
import dev.weir.runtime.checkpoint.JobShape.OperatorShape;
import dev.weir.runtime.checkpoint.JobShape.StateShape;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Compares the version that answers reads with the one that took the published checkpoint. While
 * all sinks are down, one upgrade may have dropped a function, and the next given its name to other
 * state.
 */
final class StateCompatibility {
  private StateCompatibility() {}

  static boolean canReadState(JobShape current, JobShape published) {
    return published.operators().entrySet().stream()
        .allMatch(
            function -> {
              OperatorShape shape = current.operators().get(function.getKey());
              return shape == null || canReadFunction(shape, function.getValue());
            });
  }

  private static boolean canReadFunction(OperatorShape current, OperatorShape published) {
    if (current.equals(published)) return true;
    return extendsSchema(current.keySchema(), published.keySchema())
        && published.states().entrySet().stream()
            .allMatch(
                entry -> {
                  StateShape state = current.states().get(entry.getKey());
                  StateShape stored = entry.getValue();
                  return state == null
                      || state.equals(StateShape.DROPPED)
                      || (extendsSchema(state.kind(), stored.kind())
                          && current
                              .listValueSchemas(entry.getKey())
                              .contains(stored.valueSchema()));
                });
  }

  /** An upgrade of a key only appends constants to its enums, which are listed in brackets. */
  private static boolean extendsSchema(String schema, String earlierSchema) {
    return schema.matches(
        Stream.of(earlierSchema.split("]", -1))
            .map(Pattern::quote)
            .collect(Collectors.joining("(\\|[^\\]]*)?]")));
  }
}
