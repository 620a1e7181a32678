package dev.weir.api.graph;

import dev.weir.api.sink.OutputSchema;
import dev.weir.api.sink.Sink;
import dev.weir.api.sink.Sinks;
import java.util.List;
import java.util.Map;

/** One sink of a job with its streams. {@code name} identifies its position in the job's record. */
public record NamedSink(String name, Sink sink, List<OutputSchema<?>> streams) {
  /**
   * Returns the {@code jobId} of this sink's commit records. It differs among the sinks of a job,
   * so that none takes the output of another for its own.
   */
  public static String formatOwnerId(String jobId, String sinkName) {
    return sinkName.equals(Sinks.DEFAULT_NAME) ? jobId : jobId + "." + sinkName;
  }

  public String getOwnerId(String jobId) {
    return formatOwnerId(jobId, name);
  }

  /** Returns this with the result of {@link Sink#withBindings}. */
  public NamedSink withBindings(Map<String, String> bindings) {
    if (streams.stream().noneMatch(stream -> bindings.containsKey(stream.name()))) return this;
    return new NamedSink(name, sink.withBindings(streams, bindings), streams);
  }

  /** Returns the names of {@link #streams}, sorted. */
  public List<String> listStreamNames() {
    return streams.stream().map(OutputSchema::name).sorted().toList();
  }
}
