import dev.weir.api.*;
import dev.weir.api.codec.Codecs;
import dev.weir.api.source.EventTime;
import dev.weir.api.state.ValueState;
import java.time.Duration;
import java.util.SplittableRandom;

/** Has three keyed functions that each write 1,000 values of 2 KB in each second, for --key-count keys in turn. */
public final class WriteJob implements Job {
  public record Event(long key, long time) {}

  @Override
  public String getName() {
    return "profiles";
  }

  @Override
  public Pipeline buildPipeline(JobArguments arguments) {
    long keyCount = arguments.getLong("key-count", 0);
    long startMillis = arguments.getLong("start-millis", 0);
    Pipeline pipeline = new Pipeline(Connectors.createSink(arguments, "output"));
    var events = pipeline.readSource("events", new SequenceSource<Event>(1, startMillis, 1000, Long.MAX_VALUE, (_, offset) -> new Event(offset % keyCount, offset)), EventTime.fromClock(Event::time, Duration.ZERO));
    for (int index = 0; index < 3; index++)
      events
          .partitionByLongKey(Event::key, Codecs.forRecord(Event.class))
          .applyFunction("profiles" + index, registry -> new ProfileFunction(registry.declareValueState("profile", Codecs.BYTES)))
          .writeAppends("events" + index, Event.class);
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
