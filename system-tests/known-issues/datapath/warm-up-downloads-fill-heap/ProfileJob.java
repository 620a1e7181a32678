import dev.weir.api.*;
import dev.weir.api.codec.Codecs;
import dev.weir.api.source.EventTime;
import dev.weir.api.state.ValueState;
import java.time.Duration;
import java.util.SplittableRandom;

/** Stores 2 KB for each of --key-count keys, and then for 10 new keys in each second. */
public final class ProfileJob implements Job {
  public record Event(long key, long time) {}

  @Override
  public String getName() {
    return "profiles";
  }

  @Override
  public Pipeline buildPipeline(JobArguments arguments) {
    long keyCount = arguments.getLong("key-count", 0);
    // The first keyCount records exist at the start, and 10 more follow in each second.
    long startMillis = arguments.getLong("start-millis", 0) - keyCount * 100;
    Pipeline pipeline = new Pipeline(Connectors.createSink(arguments, "output"));
    pipeline
        .readSource("events", new SequenceSource<Event>(1, startMillis, 10, Long.MAX_VALUE, (_, offset) -> new Event(offset, offset)), EventTime.fromClock(Event::time, Duration.ZERO))
        .partitionByLongKey(Event::key, Codecs.forRecord(Event.class))
        .applyFunction("profiles", registry -> new ProfileFunction(registry.declareValueState("profile", Codecs.BYTES)))
        .writeAppends("events", Event.class);
    return pipeline;
  }

  record ProfileFunction(ValueState<byte[]> profileState) implements KeyedFunction<Long, Event, Event> {
    @Override
    public void processRecord(Event event, KeyedContext<Long, Event> context) {
      byte[] profile = new byte[2000];
      new SplittableRandom(event.key()).nextBytes(profile);
      profileState.setValue(profile);
      context.emitRecord(event);
    }
  }
}
