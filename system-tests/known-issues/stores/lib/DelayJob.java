import dev.weir.api.*;
import java.util.concurrent.locks.LockSupport;

/** Copies the numbers of its input. Each takes --delay-micros, unless the thread is interrupted. */
public final class DelayJob implements Job {
  record Entry(long number) {}

  @Override
  public String getName() {
    return "delay";
  }

  @Override
  public Pipeline buildPipeline(JobArguments arguments) {
    long delayNanos = 1000 * arguments.getLong("delay-micros", 0);
    Pipeline pipeline = new Pipeline(Connectors.createSink(arguments, "output"));
    pipeline
        .readSource("entries", Connectors.createSource(arguments, "input", Entry.class))
        .mapRecords(
            entry -> {
              long endNanos = System.nanoTime() + delayNanos;
              while (System.nanoTime() < endNanos && !Thread.currentThread().isInterrupted())
                LockSupport.parkNanos(endNanos - System.nanoTime());
              return entry;
            })
        .writeAppends("rows", Entry.class);
    return pipeline;
  }
}
