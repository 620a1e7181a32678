import dev.weir.api.*;
import java.util.*;

/** Retains 1 MiB for each of --records records. */
public final class LeakingJob implements Job {
  public record Event(long id) {}

  @Override
  public String getName() {
    return "leaking";
  }

  @Override
  public Pipeline buildPipeline(JobArguments arguments) {
    List<byte[]> retainedArrays = new ArrayList<>();
    Pipeline pipeline = new Pipeline(Connectors.createSink(arguments, "output"));
    pipeline.readSource("events", new SequenceSource<>(1, 0, 1, arguments.getLong("records", 0), (_, offset) -> new Event(offset)))
        .filterRecords(_ -> retainedArrays.add(new byte[1 << 20]))
        .writeAppends("rows", Event.class);
    return pipeline;
  }
}
