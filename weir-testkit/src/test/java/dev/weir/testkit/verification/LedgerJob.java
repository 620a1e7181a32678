package dev.weir.testkit.verification;

import dev.weir.api.Combiner;
import dev.weir.api.DataStream;
import dev.weir.api.FunctionStream;
import dev.weir.api.KeyedContext;
import dev.weir.api.KeyedFunction;
import dev.weir.api.OutputTag;
import dev.weir.api.Pipeline;
import dev.weir.api.SourceStream;
import dev.weir.api.codec.Codec;
import dev.weir.api.codec.Codecs;
import dev.weir.api.sink.RowFormat;
import dev.weir.api.sink.Sink;
import dev.weir.api.sink.Sinks;
import dev.weir.api.source.EventTime;
import dev.weir.api.source.InvalidRecord;
import dev.weir.api.source.Source;
import dev.weir.api.state.MapState;
import dev.weir.api.state.StateRegistry;
import dev.weir.api.state.TimeMapState;
import dev.weir.api.state.ValueState;
import java.time.Duration;
import java.util.List;
import java.util.Objects;

/**
 * A job that uses every feature of the engine, and whose rows in each checkpoint are a function of
 * the checkpoint boundaries alone. Payments are keyed by account, and then combined and keyed by
 * branch. {@link LedgerModel} computes the same rows without the engine.
 */
final class LedgerJob {
  static final long WINDOW_MILLIS = 1000;
  static final long ALLOWED_DELAY_MILLIS = 700;
  static final long RETENTION_MILLIS = 6000;
  static final long MAX_CLOCK_JUMP_MILLIS = 3_600_000;
  static final long NO_WINDOW = -1;
  static final long EXPIRED = -1;

  /**
   * The variant of the job.
   *
   * @param recordPaddingBytes enlarges shuffled records, so that a few exhaust a credit window
   * @param statePaddingBytes enlarges state entries, so that a few fill a memory budget
   * @param hasBypass whether the sources also send straight to the second keyed stage
   */
  record Options(
      int recordPaddingBytes,
      int statePaddingBytes,
      boolean hasBypass,
      boolean hasCombiner,
      boolean prefetchesHistory,
      long maxDriftMillis,
      boolean hasReadOnlyCallback) {}

  /** An amount for a branch, in the window that ends at {@code windowEnd} or in none. */
  private record Transfer(long branch, long windowEnd, long amount) {}

  private static final OutputTag<long[]> UPDATES = new OutputTag<>("updates");
  private static final OutputTag<long[]> WINDOWS = new OutputTag<>("windows");
  private static final OutputTag<long[]> TOTALS = new OutputTag<>("totals");

  private LedgerJob() {}

  static long getWindowEnd(long time) {
    return time - time % WINDOW_MILLIS + WINDOW_MILLIS;
  }

  static long getBranch(long account) {
    return account % 5;
  }

  /** Returns a hash that depends on the order of the amounts. */
  static long extendHash(long hash, long amount) {
    return hash * 1_000_003 + amount;
  }

  static String getSourceName(int sourceIndex) {
    return "payments" + sourceIndex;
  }

  static Pipeline buildPipeline(
      Options options, List<? extends Source<Payment>> sources, Sink sink) {
    return buildPipeline(options, sources, new Sinks(sink));
  }

  static Pipeline buildPipeline(
      Options options, List<? extends Source<Payment>> sources, Sinks sinks) {
    Pipeline pipeline = new Pipeline(sinks);
    EventTime<Payment> eventTime =
        EventTime.fromClock(Payment::time, Duration.ofMillis(ALLOWED_DELAY_MILLIS))
            .withClockLimits(Duration.ofMillis(MAX_CLOCK_JUMP_MILLIS), Duration.ofDays(1))
            .withMaxDrift(Duration.ofMillis(options.maxDriftMillis()));
    DataStream<Payment> payments = null;
    for (int index = 0; index < sources.size(); index++) {
      SourceStream<Payment> stream =
          pipeline.readSource(getSourceName(index), sources.get(index), eventTime);
      stream
          .getInvalidRecords()
          .writeAppends(
              "invalid" + index,
              new RowFormat<InvalidRecord>()
                  .withLong("partition", InvalidRecord::partition)
                  .withLong("offset", InvalidRecord::offset));
      payments = payments == null ? stream : payments.unionWith(stream);
    }

    FunctionStream<Transfer> accounts =
        payments
            .mapRecords(PaymentHolder::new)
            .partitionByKey(
                holder -> holder.payment.account(),
                Codecs.LONG,
                PaymentHolder.createCodec(createPaymentCodec(options)))
            .declareRead(
                "account",
                registry -> {
                  AccountFunction function = new AccountFunction(registry, options);
                  return request -> function.buildTotals(request.key());
                })
            .applyFunction("accounts", registry -> new AccountFunction(registry, options));
    accounts
        .getSideOutput(UPDATES)
        .writeAppends(
            "updates",
            createFormat("account", "log", "offset", "partition", "hash", "watermark", "history"),
            "account");
    accounts.getSideOutput(WINDOWS).writeAppends("windows", createFormat("account", "end", "sum"));
    accounts
        .getSideOutput(TOTALS)
        .writeUpserts("accounts", createFormat("account", "count", "hashes", "open"), "account");

    DataStream<Transfer> transfers = accounts.forwardSavedKeys();
    if (options.hasBypass()) {
      transfers =
          transfers.unionWith(
              payments.mapRecords(
                  payment ->
                      new Transfer(getBranch(payment.account()), NO_WINDOW, payment.amount())));
    }
    if (options.hasCombiner()) transfers = transfers.combineRecords(new TransferCombiner());
    FunctionStream<long[]> branches =
        transfers
            .partitionByKey(
                transfer -> Long.toString(transfer.branch()),
                Codecs.STRING,
                createTransferCodec(options))
            .applyFunction("branches", BranchFunction::new);
    branches.writeUpserts("branches", createFormat("branch", "total"), "branch");
    branches
        .getSideOutput(WINDOWS)
        .writeAppends("branch-windows", createFormat("branch", "end", "sum"), "branch");
    return pipeline;
  }

  private static RowFormat<long[]> createFormat(String... columnNames) {
    RowFormat<long[]> format = new RowFormat<>();
    for (String name : columnNames) {
      int index = format.columns().size();
      format = format.withLong(name, row -> row[index]);
    }
    return format;
  }

  private static Codec<Payment> createPaymentCodec(Options options) {
    Codec<Long> amountCodec = createPaddedCodec(options.recordPaddingBytes());
    return Codecs.createCodec(
        "payment",
        (payment, output) -> {
          output.writeInt(payment.logIndex());
          output.writeLong(payment.account());
          output.writeLong(payment.time());
          amountCodec.writeValue(payment.amount(), output);
        },
        input ->
            new Payment(
                input.readInt(), input.readLong(), input.readLong(), amountCodec.readValue(input)));
  }

  private static Codec<Transfer> createTransferCodec(Options options) {
    Codec<Long> amountCodec = createPaddedCodec(options.recordPaddingBytes());
    return Codecs.createCodec(
        "transfer",
        (transfer, output) -> {
          output.writeLong(transfer.branch());
          output.writeLong(transfer.windowEnd());
          amountCodec.writeValue(transfer.amount(), output);
        },
        input -> new Transfer(input.readLong(), input.readLong(), amountCodec.readValue(input)));
  }

  private static Codec<Long> createPaddedCodec(int paddingBytes) {
    byte[] padding = new byte[paddingBytes];
    return Codecs.createCodec(
        "padded long",
        (value, output) -> {
          output.writeBytes(padding, 0, paddingBytes);
          output.writeLong(value);
        },
        input -> {
          input.readBytes(padding, 0, paddingBytes);
          return input.readLong();
        });
  }

  private static final class AccountFunction
      implements KeyedFunction<Long, PaymentHolder, Transfer> {
    private final Options options;
    private final ValueState<Long> paymentCount;
    private final ValueState<Long> openWindowCount;
    private final MapState<Long, Long> hashesByLog;
    private final MapState<Long, Long> sumsByWindowEnd;
    private final TimeMapState<Long> history;

    AccountFunction(StateRegistry registry, Options options) {
      this.options = options;
      Codec<Long> paddedCodec = createPaddedCodec(options.statePaddingBytes());
      paymentCount = registry.declareValueState("payment-count", paddedCodec);
      openWindowCount = registry.declareValueState("open-window-count", Codecs.LONG);
      hashesByLog = registry.declareMapState("hashes", Codecs.LONG, paddedCodec);
      sumsByWindowEnd = registry.declareMapState("sums", Codecs.LONG, Codecs.LONG);
      history =
          registry.declareTimeMapState("history", paddedCodec, Duration.ofMillis(RETENTION_MILLIS));
    }

    /** Gives each log its own entry, because the order between logs is unspecified. */
    private static long getHistoryTime(Payment payment) {
      return getWindowEnd(payment.time()) + payment.logIndex();
    }

    @Override
    public void prefetchState(PaymentHolder holder, KeyedContext<Long, Transfer> context) {
      Payment payment = holder.payment;
      if (!options.prefetchesHistory()) return;
      history.prefetchValue(getHistoryTime(payment));
      hashesByLog.prefetchValue((long) payment.logIndex());
    }

    @Override
    public void processRecord(PaymentHolder holder, KeyedContext<Long, Transfer> context) {
      Payment payment = holder.payment;
      long log = payment.logIndex();
      long watermark = context.getRecordWatermark();
      long hash = extendHash(getOrZero(hashesByLog.getValue(log)), payment.amount());
      hashesByLog.putValue(log, hash);
      paymentCount.setValue(paymentCount.getValueOrDefault(0L) + 1);
      context.requestCheckpointCallback();

      long historyTime = getHistoryTime(payment);
      long historySum = EXPIRED;
      if (historyTime + RETENTION_MILLIS > watermark) {
        historySum = getOrZero(history.getValue(historyTime)) + payment.amount();
        history.putValue(historyTime, historySum);
      }
      long account = context.getKey();
      context.emitRecord(TOTALS, new long[] {account, 0, 0, 0}); // The callback replaces this row.
      context.emitRecord(
          UPDATES,
          new long[] {
            account, log, context.getOffset(), context.getPartition(), hash, watermark, historySum
          });

      long windowEnd = getWindowEnd(payment.time());
      if (windowEnd <= watermark) return; // The payment is late.
      Long sum = sumsByWindowEnd.getValue(windowEnd);
      sumsByWindowEnd.putValue(windowEnd, getOrZero(sum) + payment.amount());
      if (sum == null) {
        openWindowCount.setValue(openWindowCount.getValueOrDefault(0L) + 1);
        context.registerTimer(windowEnd);
        context.registerTimer(windowEnd + 1); // The window's timer deletes this one.
      }
      context.emitRecord(new Transfer(getBranch(account), windowEnd, payment.amount()));
    }

    @Override
    public void processTimer(long windowEnd, KeyedContext<Long, Transfer> context) {
      long sum = getOrZero(sumsByWindowEnd.getValue(windowEnd));
      context.deleteTimer(windowEnd + 1);
      long remainingCount = openWindowCount.getValueOrDefault(0L) - 1;
      if (remainingCount == 0) {
        openWindowCount.clearValue();
        sumsByWindowEnd.clearEntries();
      } else {
        openWindowCount.setValue(remainingCount);
        sumsByWindowEnd.removeValue(windowEnd);
      }
      context.requestCheckpointCallback();
      context.emitRecord(WINDOWS, new long[] {context.getKey(), windowEnd, sum});
      context.emitRecord(new Transfer(getBranch(context.getKey()), windowEnd, sum));
    }

    @Override
    public void processCheckpoint(KeyedContext<Long, Transfer> context) {
      context.emitRecord(TOTALS, buildTotals(context.getKey()));
      if (!options.hasReadOnlyCallback())
        context.emitRecord(new Transfer(getBranch(context.getKey()), NO_WINDOW, 1));
    }

    long[] buildTotals(long account) {
      long[] row = {
        account, paymentCount.getValueOrDefault(0L), 0, openWindowCount.getValueOrDefault(0L)
      };
      hashesByLog.forEachEntry((_, hash) -> row[2] += hash);
      return row;
    }

    @Override
    public void processSavedKey(KeyedContext<Long, Transfer> context) {
      context.requestCheckpointCallback();
    }

    @Override
    public boolean isCheckpointCallbackReadOnly() {
      return options.hasReadOnlyCallback();
    }
  }

  private static final class TransferCombiner implements Combiner<Transfer> {
    @Override
    public long hashGroup(Transfer transfer) {
      return transfer.branch() * 31 + transfer.windowEnd();
    }

    @Override
    public boolean isSameGroup(Transfer first, Transfer second) {
      return first.branch() == second.branch() && first.windowEnd() == second.windowEnd();
    }

    @Override
    public Transfer mergeRecords(Transfer accumulated, Transfer transfer) {
      return new Transfer(
          transfer.branch(), transfer.windowEnd(), accumulated.amount() + transfer.amount());
    }
  }

  private static final class BranchFunction implements KeyedFunction<String, Transfer, long[]> {
    private final ValueState<Long> total;
    private final MapState<Long, Long> sumsByWindowEnd;

    BranchFunction(StateRegistry registry) {
      total = registry.declareValueState("total", Codecs.LONG);
      sumsByWindowEnd = registry.declareMapState("sums", Codecs.LONG, Codecs.LONG);
    }

    @Override
    public void processRecord(Transfer transfer, KeyedContext<String, long[]> context) {
      long newTotal = total.getValueOrDefault(0L) + transfer.amount();
      total.setValue(newTotal);
      context.emitRecord(new long[] {transfer.branch(), newTotal});
      long windowEnd = transfer.windowEnd();
      if (windowEnd == NO_WINDOW) return;
      sumsByWindowEnd.putValue(
          windowEnd, getOrZero(sumsByWindowEnd.getValue(windowEnd)) + transfer.amount());
      context.registerTimer(windowEnd);
    }

    @Override
    public void processTimer(long windowEnd, KeyedContext<String, long[]> context) {
      long sum = getOrZero(sumsByWindowEnd.getValue(windowEnd));
      sumsByWindowEnd.removeValue(windowEnd);
      context.emitRecord(WINDOWS, new long[] {Long.parseLong(context.getKey()), windowEnd, sum});
    }
  }

  private static long getOrZero(Long value) {
    return Objects.requireNonNullElse(value, 0L);
  }
}
