package dev.weir.cli.testing;

import dev.weir.api.Connectors;
import dev.weir.api.ImportContext;
import dev.weir.api.ImportInput;
import dev.weir.api.Job;
import dev.weir.api.JobArguments;
import dev.weir.api.KeyedContext;
import dev.weir.api.KeyedFunction;
import dev.weir.api.Pipeline;
import dev.weir.api.codec.Codecs;
import dev.weir.api.sink.RowFormat;
import dev.weir.api.source.EventTime;
import dev.weir.api.state.ListState;
import dev.weir.api.state.MapState;
import dev.weir.api.state.StateRegistry;
import dev.weir.api.state.TimeMapState;
import dev.weir.api.state.ValueState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Imports payments into every kind of state. A timer of each account then emits all of it. */
public final class AccountsJob implements Job {
  public static final long REPORT_TIME = 1000;

  public enum Channel {
    CARD,
    CASH
  }

  public record Payment(String account, long time, Channel channel, long amount) {}

  public record Owner(String account, String name) {}

  @Override
  public String getName() {
    return "accounts";
  }

  @Override
  public Pipeline buildPipeline(JobArguments arguments) {
    Pipeline pipeline = new Pipeline(Connectors.createSink(arguments, "output"));
    var owners =
        pipeline.readKeyedTable(
            "owners",
            Connectors.createTableSource(arguments, "owners", "account", String.class, Owner.class),
            String.class,
            Owner.class);
    pipeline
        .readSource(
            "payments",
            Connectors.createSource(arguments, "input", Payment.class),
            EventTime.fromClock(Payment::time, Duration.ZERO))
        .partitionByKey(Payment::account, String.class, Payment.class)
        .connectTable(owners)
        .applyFunction("accounts", AccountFunction::new)
        .writeAppends("reports", new RowFormat<String>().withString("text", text -> text));
    return pipeline;
  }

  @Override
  public List<ImportInput<?>> listImportInputs(JobArguments arguments) {
    return List.of(
        ImportInput.forRecord(
                "payments",
                Payment.class,
                "accounts",
                Payment::account,
                AccountsJob::createImporter)
            .withTime(Payment::time));
  }

  private static Consumer<Payment> createImporter(ImportContext context) {
    ValueState<Long> balance = context.getValueState("balance");
    MapState<Channel, Long> latestAmounts = context.getMapState("latest-amounts");
    ListState<Long> amounts = context.getListState("amounts");
    TimeMapState<Long> balances = context.getTimeMapState("balances");
    return payment -> {
      long newBalance = balance.getValueOrDefault(0L) + payment.amount();
      balance.setValue(newBalance);
      latestAmounts.putValue(payment.channel(), payment.amount());
      amounts.addValue(payment.amount());
      balances.putValue(payment.time(), newBalance);
      context.registerTimer(REPORT_TIME);
    };
  }

  /** Returns the row that an account's timer emits. */
  public static String formatReport(
      String account,
      long balance,
      Map<Channel, Long> latestAmounts,
      List<Long> amounts,
      String balanceAtTime5) {
    return "%s %d %s %s %s"
        .formatted(account, balance, new TreeMap<>(latestAmounts), amounts, balanceAtTime5);
  }

  private static final class AccountFunction implements KeyedFunction<String, Payment, String> {
    private final ValueState<Long> balance;
    private final MapState<Channel, Long> latestAmounts;
    private final ListState<Long> amounts;
    private final TimeMapState<Long> balances;

    AccountFunction(StateRegistry registry) {
      balance = registry.declareValueState("balance", Long.class);
      latestAmounts = registry.declareMapState("latest-amounts", Channel.class, Long.class);
      amounts = registry.declareListState("amounts", Long.class);
      balances = registry.declareTimeMapState("balances", Codecs.LONG, Duration.ofDays(1));
    }

    @Override
    public void processRecord(Payment payment, KeyedContext<String, String> context) {
      balance.setValue(balance.getValueOrDefault(0L) + payment.amount());
    }

    @Override
    public void processTimer(long timestamp, KeyedContext<String, String> context) {
      Map<Channel, Long> amountsByChannel = new TreeMap<>();
      latestAmounts.forEachEntry(amountsByChannel::put);
      List<Long> allAmounts = new ArrayList<>();
      amounts.forEachValue(allAmounts::add);
      context.emitRecord(
          formatReport(
              context.getKey(),
              balance.getValueOrDefault(0L),
              amountsByChannel,
              allAmounts,
              String.valueOf(balances.getValue(5))));
    }
  }
}
