package dev.weir.systemtests.fault;

import dev.weir.api.Connectors;
import dev.weir.api.Job;
import dev.weir.api.JobArguments;
import dev.weir.api.KeyedContext;
import dev.weir.api.KeyedFunction;
import dev.weir.api.Pipeline;
import dev.weir.api.state.StateRegistry;
import dev.weir.api.state.ValueState;

/** Counts each account's payments, and throws at a negative amount. */
public final class PoisonJob implements Job {
  record Payment(long account, long cents) {}

  record PaymentCount(long account, long count) {}

  @Override
  public String getName() {
    return "poison";
  }

  @Override
  public Pipeline buildPipeline(JobArguments arguments) {
    Pipeline pipeline = new Pipeline(Connectors.createSink(arguments, "output"));
    pipeline
        .readSource("payments", Connectors.createSource(arguments, "input", Payment.class))
        .partitionByKey(Payment::account, Long.class, Payment.class)
        .applyFunction("count-payments", CountFunction::new)
        .writeAppends("counts", PaymentCount.class);
    return pipeline;
  }

  private static final class CountFunction implements KeyedFunction<Long, Payment, PaymentCount> {
    private final ValueState<Long> countState;

    CountFunction(StateRegistry registry) {
      countState = registry.declareValueState("count", Long.class);
    }

    @Override
    public void processRecord(Payment payment, KeyedContext<Long, PaymentCount> context) {
      if (payment.cents() < 0) throw new IllegalArgumentException("cents is negative");
      long count = countState.getValueOrDefault(0L) + 1;
      countState.setValue(count);
      context.emitRecord(new PaymentCount(payment.account(), count));
    }
  }
}
