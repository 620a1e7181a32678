import dev.weir.api.*;
import dev.weir.api.source.*;
import java.time.Duration;

/** Copies orders, and also refunds unless --refund-source-name is none. */
public final class RefundJob implements Job {
  public record Entry(long id, long millis) {}

  @Override
  public String getName() {
    return "refund";
  }

  @Override
  public Pipeline buildPipeline(JobArguments arguments) {
    String sourceName = arguments.getSetting("refund-source-name", "refunds", text -> text);
    Source<Entry> refundSource = Connectors.createSource(arguments, "refunds", Entry.class);
    Pipeline pipeline = new Pipeline(Connectors.createSink(arguments, "output"));
    DataStream<Entry> entries =
        pipeline.readSource("orders", Connectors.createSource(arguments, "orders", Entry.class));
    if (!sourceName.equals("none")) {
      SourceStream<Entry> refunds =
          pipeline.readSource(
              sourceName,
              refundSource,
              EventTime.fromClock(Entry::millis, Duration.ZERO)
                  .withClockLimits(Duration.ofHours(1), Duration.ofHours(1)));
      refunds.getInvalidRecords().writeAppends("rejected", InvalidRecord.class);
      entries = entries.unionWith(refunds);
    }
    entries.writeAppends("rows", Entry.class);
    return pipeline;
  }
}
