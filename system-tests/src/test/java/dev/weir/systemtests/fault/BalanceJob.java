package dev.weir.systemtests.fault;

import dev.weir.api.Connectors;
import dev.weir.api.DataStream;
import dev.weir.api.Job;
import dev.weir.api.JobArguments;
import dev.weir.api.KeyedContext;
import dev.weir.api.KeyedFunction;
import dev.weir.api.Pipeline;
import dev.weir.api.sink.RowFormat;
import dev.weir.api.state.StateRegistry;
import dev.weir.api.state.ValueState;

/** Sums each account's payments. An account whose sum is a multiple of 5 has no balance row. */
public final class BalanceJob implements Job {
  record Payment(long account, long cents) {}

  @Override
  public String getName() {
    return "balance";
  }

  @Override
  public Pipeline buildPipeline(JobArguments arguments) {
    RowFormat<Payment> format = new RowFormat<Payment>().withLong("account", Payment::account);
    String addedColumn = arguments.findSetting("added-column").orElse("none");
    if (!addedColumn.equals("none")) format = format.withLong("added", _ -> -1);
    if (addedColumn.equals("nullable")) format = format.withNulls("added", _ -> false);
    format =
        format
            .withLong("cents", Payment::cents)
            .withString("parity", _ -> "odd")
            .withNulls("parity", row -> row.cents() % 2 == 0);
    Pipeline pipeline = new Pipeline(Connectors.createSinks(arguments, "output"));
    DataStream<Payment> sums =
        pipeline
            .readSource("payments", Connectors.createSource(arguments, "input", Payment.class))
            .partitionByKey(Payment::account, Long.class, Payment.class)
            .applyFunction("sum-payments", SumFunction::new);
    sums.writeAppends("history", format, "account");
    sums.writeUpserts("balances", format.withDeletes(row -> row.cents() % 5 == 0), "account");
    return pipeline;
  }

  private static final class SumFunction implements KeyedFunction<Long, Payment, Payment> {
    private final ValueState<Long> sumState;

    SumFunction(StateRegistry registry) {
      sumState = registry.declareValueState("sum", Long.class);
    }

    @Override
    public void processRecord(Payment payment, KeyedContext<Long, Payment> context) {
      long sum = sumState.getValueOrDefault(0L) + payment.cents();
      sumState.setValue(sum);
      context.emitRecord(new Payment(payment.account(), sum));
    }
  }
}
