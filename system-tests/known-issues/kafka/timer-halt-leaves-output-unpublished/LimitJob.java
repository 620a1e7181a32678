import dev.weir.api.*;
import dev.weir.api.sink.*;
import dev.weir.api.source.*;
import java.lang.reflect.*;
import java.time.Duration;

/** Halts in a timer, or with --halts-at-record at a record, whose time exceeds the parameter limit. */
public final class LimitJob implements Job {
  public record Order(long id, long time) {}

  @Override
  public String getName() {
    return "limit";
  }

  @Override
  public Pipeline buildPipeline(JobArguments arguments) {
    long limit = arguments.getLong("limit", 100);
    boolean haltsAtRecord = arguments.getBoolean("halts-at-record");
    long delayMillis = arguments.getLong("commit-millis", 2000);
    Pipeline pipeline = new Pipeline(delayCommits(Sink.class, Connectors.createSink(arguments, "output"), delayMillis));
    pipeline
        .readSource("orders", Connectors.createSource(arguments, "input", Order.class), EventTime.fromClock(Order::time, Duration.ZERO))
        .partitionByKey(Order::id, Long.class, Order.class)
        .applyFunction(
            "check",
            _ ->
                new KeyedFunction<Long, Order, Order>() {
                  @Override
                  public void processRecord(Order order, KeyedContext<Long, Order> context) {
                    if (haltsAtRecord) checkTime(order.time(), limit);
                    context.registerTimer(order.time());
                    context.emitRecord(order);
                  }

                  @Override
                  public void processTimer(long time, KeyedContext<Long, Order> context) {
                    checkTime(time, limit);
                  }
                })
        .writeAppends("orders", Order.class);
    return pipeline;
  }

  private static void checkTime(long time, long limit) {
    if (time > limit) throw new JobHaltedException("time=%d exceeds limit=%d".formatted(time, limit));
  }

  /** Gives the sink the commit latency of a loaded database. */
  private static <T> T delayCommits(Class<T> type, T target, long delayMillis) {
    InvocationHandler handler =
        (_, method, values) -> {
          if (method.getName().startsWith("commit")) {
            try {
              Thread.sleep(delayMillis);
            } catch (InterruptedException exception) {
              throw new java.io.InterruptedIOException();
            }
          }
          try {
            Object result = method.invoke(target, values);
            if (result instanceof SinkSession session) return delayCommits(SinkSession.class, session, delayMillis);
            if (result instanceof SinkTransaction transaction) return delayCommits(SinkTransaction.class, transaction, delayMillis);
            return result;
          } catch (InvocationTargetException exception) {
            throw exception.getCause();
          }
        };
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
  }
}
