package dev.weir.runtime.task;

import dev.weir.api.KeyedContext;
import dev.weir.api.OutputTag;
import dev.weir.api.RecordFunction;
import dev.weir.api.graph.AsyncNode;
import dev.weir.api.graph.CombinerNode;
import dev.weir.api.graph.FunctionNode;
import dev.weir.api.graph.KeyedNode;
import dev.weir.api.graph.Node;
import dev.weir.api.graph.OutputNode;
import dev.weir.api.graph.Partitioning;
import dev.weir.api.graph.Port;
import dev.weir.api.graph.SourceNode;
import dev.weir.api.graph.SummationNode;
import dev.weir.api.internal.UpsertShuffle;
import dev.weir.api.internal.operator.OperatorRuntime;
import dev.weir.runtime.exchange.Channel;
import dev.weir.runtime.exchange.ExchangeMessage;
import dev.weir.runtime.exchange.Pace;
import dev.weir.runtime.exchange.RecordPosition;
import dev.weir.runtime.exchange.ShuffleWriter;
import dev.weir.runtime.operator.CombinerOperator;
import dev.weir.runtime.operator.GroupingOperator;
import dev.weir.runtime.operator.NewGroupLimit;
import dev.weir.runtime.operator.Operator;
import dev.weir.runtime.operator.OperatorException;
import dev.weir.runtime.operator.RecordSizeSampler;
import dev.weir.runtime.operator.SummationOperator;
import dev.weir.runtime.protocol.UpsertKeyColumns;
import dev.weir.runtime.staging.OutputStager;
import dev.weir.runtime.staging.TaskOutput;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The stateless operators, shuffle writers and output stagers that follow the head of one task. A
 * record passes through them by direct calls.
 */
public final class OperatorChain {
  private final TaskEnvironment environment;
  private final int stage;
  private final int task;
  private final RecordPosition position = new RecordPosition();
  private final FailureLatch latch = new FailureLatch(position);
  private final TaskMeter meter = new TaskMeter();
  private final Map<Integer, Operator<Object>> operatorsByNode = new HashMap<>();
  private final SortedMap<Integer, GroupingOperator<?>> groupingsByNode = new TreeMap<>();
  private final List<ShuffleWriter<?>> writers = new ArrayList<>();
  private final List<OutputStager<?>> stagers = new ArrayList<>();
  private final List<UpsertKeyCheck<?>> keyChecks = new ArrayList<>();
  private final Runnable resultListener;
  private @Nullable AsyncCalls asyncCalls;
  private Pace sentPace = Pace.NO_BACKLOG;
  private long appliedLimitBytes;
  private volatile boolean isCancelled;
  private boolean shufflesUpserts;
  private boolean scansSavedKeys;
  private @Nullable KeyedContext<?, ?> keyedContext;

  /** {@code resultListener} is called, on any thread, when an asynchronous call has ended. */
  OperatorChain(TaskEnvironment environment, int stage, int task, Runnable resultListener) {
    this.resultListener = resultListener;
    this.environment = environment;
    this.stage = stage;
    this.task = task;
  }

  /** Ends a wait for asynchronous calls. Any thread may call this. */
  void cancelCalls() {
    isCancelled = true;
  }

  /** Names the head of a keyed stage, whose current key the upsert rows must hold. */
  void setKeyedContext(KeyedContext<?, ?> context) {
    keyedContext = context;
  }

  /** Makes the operators that are created from now on check the records of a scan. */
  void expectSavedKeys() {
    scansSavedKeys = true;
  }

  SavedKeyRouting createSavedKeyRouting() {
    return new SavedKeyRouting(getNodes(), environment.shape().getOutput(), position);
  }

  /** See {@link OperatorRuntime#getSourceName}. */
  String findSourceName() {
    return environment.plan().getStageNode(stage) instanceof SourceNode<?> source
        ? source.name()
        : "";
  }

  long getOffsetBase() {
    return environment.shape().getOffsetBase();
  }

  boolean shufflesUpserts() {
    return shufflesUpserts;
  }

  RecordPosition getPosition() {
    return position;
  }

  public FailureLatch getLatch() {
    return latch;
  }

  TaskMeter getMeter() {
    return meter;
  }

  List<? extends OutputTag<?>> listConsumedTags(int nodeIndex) {
    return getNodes().stream()
        .flatMap(node -> node.inputs().stream())
        .filter(port -> port.nodeIndex() == nodeIndex)
        .flatMap(port -> Stream.ofNullable(port.tag()))
        .distinct()
        .toList();
  }

  /**
   * Returns an operator that feeds all consumers of {@code port}, and creates those that the task
   * does not have yet.
   */
  public Operator<Object> connectConsumers(Port port) {
    List<Operator<Object>> consumers = new ArrayList<>();
    for (int nodeIndex = 0; nodeIndex < getNodes().size(); nodeIndex++) {
      for (Port input : getNodes().get(nodeIndex).inputs()) {
        if (input.equals(port)) consumers.add(getOrCreateOperator(nodeIndex));
      }
    }
    if (consumers.size() == 1) return consumers.getFirst();
    return record -> {
      for (Operator<Object> consumer : consumers) consumer.processRecord(record);
    };
  }

  boolean isBlocked() {
    for (ShuffleWriter<?> writer : writers) {
      if (writer.isBlocked()) return true;
    }
    return countFreeCalls() == 0;
  }

  /** Returns whether a record waits for an asynchronous call, which no barrier may pass. */
  public boolean hasCalls() {
    return asyncCalls != null && asyncCalls.hasCalls();
  }

  /** Returns how many records can start their asynchronous calls at once. */
  public int countFreeCalls() {
    return asyncCalls == null ? Integer.MAX_VALUE : asyncCalls.countFreeCalls();
  }

  /** Returns the slowest channel of a shuffle that is out of credit, or null. */
  @Nullable Channel findBlockedChannel() {
    for (ShuffleWriter<?> writer : writers) {
      if (writer.isBlocked()) return writer.getSlowestChannel();
    }
    return null;
  }

  /** Returns the bytes of all records that were written to shuffles. */
  public long countShuffledBytes() {
    long byteCount = 0;
    for (ShuffleWriter<?> writer : writers) byteCount += writer.getWrittenByteCount();
    return byteCount;
  }

  /** Returns how many bytes one step of the task should write to shuffles at most. */
  public int getStepBytes() {
    int byteCount = Integer.MAX_VALUE;
    for (ShuffleWriter<?> writer : writers) byteCount = Math.min(byteCount, writer.getStepBytes());
    return byteCount;
  }

  /** Spills staged rows if another job has taken a part of the heap limit since the last call. */
  void applyHeapLimit() {
    long limitBytes = environment.spills().getBudget().getLimitBytes();
    if (limitBytes < appliedLimitBytes) stagers.forEach(OutputStager::applyLowerLimit);
    appliedLimitBytes = limitBytes;
  }

  void drainBacklogs() {
    for (ShuffleWriter<?> writer : writers) writer.drainBacklog();
    if (asyncCalls != null && asyncCalls.emitResults())
      sendProgress(ExchangeMessage.Progress.NO_BARRIER, asyncCalls.getAnnouncedProgress());
  }

  /** Sends all that is buffered, and then the watermarks and an optional barrier. */
  public void sendProgress(long barrier, long watermark, Pace pace) {
    sentPace = pace;
    sendProgress(barrier, new AsyncCalls.Progress(watermark, position.frontier));
  }

  private void sendProgress(long barrier, AsyncCalls.Progress announced) {
    latch.checkNoFailure();
    groupingsByNode.values().forEach(GroupingOperator::flushGroups);
    AsyncCalls.Progress progress =
        asyncCalls == null ? announced : asyncCalls.limitProgress(announced);
    for (ShuffleWriter<?> writer : writers)
      writer.sendProgress(barrier, progress.watermark(), progress.frontier(), sentPace);
    if (barrier != ExchangeMessage.Progress.NO_BARRIER) stagers.forEach(OutputStager::closeRows);
  }

  /** Detaches the rows of the checkpoint whose barrier was sent last. */
  Supplier<TaskOutput> detachOutput() {
    List<Supplier<TaskOutput>> outputs = stagers.stream().map(OutputStager::detachRows).toList();
    List<UpsertKeyColumns> keyColumns =
        keyChecks.stream().flatMap(UpsertKeyCheck::streamColumns).toList();
    return () ->
        new TaskOutput(
            TaskOutput.concatenateOutputs(outputs.stream().map(Supplier::get).toList()).chunks(),
            keyColumns);
  }

  /** Announces that only checkpoint callbacks add rows to the next checkpoint from now on. */
  void beginBarrier() {
    stagers.forEach(OutputStager::beginBarrier);
  }

  List<Node> getNodes() {
    return environment.plan().getGraph().nodes();
  }

  @SuppressWarnings("unchecked") // The pipeline builder has checked the record types.
  private Operator<Object> getOrCreateOperator(int nodeIndex) {
    Operator<Object> operator = operatorsByNode.get(nodeIndex);
    if (operator == null) {
      operator =
          (Operator<Object>)
              switch (getNodes().get(nodeIndex)) {
                case FunctionNode<?, ?> node -> createFunctionOperator(node, nodeIndex);
                case AsyncNode<?, ?> node -> createAsyncOperator(node, nodeIndex);
                case CombinerNode<?> node -> createCombinerOperator(node, nodeIndex);
                case SummationNode<?> node ->
                    new SummationOperator<>(
                        node,
                        position,
                        connectConsumers(new Port(nodeIndex, null)),
                        environment.spills().getBudget(),
                        createNewGroupLimit());
                case KeyedNode<?, ?, ?> node -> createShuffleOperator(node, nodeIndex);
                case OutputNode<?> node -> createOutputOperator(node);
                case SourceNode<?> node ->
                    throw new IllegalStateException("The source " + node.name() + " has an input");
              };
      if (operator instanceof GroupingOperator<?> grouping)
        groupingsByNode.put(nodeIndex, grouping);
      if (scansSavedKeys && !SavedKeyRouting.isStateless(getNodes().get(nodeIndex)))
        operator = createSavedKeyRouting().guardOperator(nodeIndex, operator);
      operatorsByNode.put(nodeIndex, operator);
    }
    return operator;
  }

  private <T, R> Operator<T> createFunctionOperator(FunctionNode<T, R> node, int nodeIndex) {
    RecordFunction<T, R> function = node.function();
    OperatorOutputs<R> outputs = new OperatorOutputs<>(this, nodeIndex);
    return record -> {
      try {
        function.processRecord(record, outputs);
      } catch (Exception exception) {
        throw OperatorException.attributeTo(node.name(), exception);
      }
      latch.checkNoFailure();
    };
  }

  private <T, R> Operator<T> createAsyncOperator(AsyncNode<T, R> node, int nodeIndex) {
    Operator<Object> consumer = connectConsumers(new Port(nodeIndex, null));
    if (asyncCalls == null)
      asyncCalls =
          new AsyncCalls(
              position,
              environment.platform().scheduler(),
              meter,
              () -> isCancelled,
              resultListener);
    return asyncCalls.createOperator(node, consumer);
  }

  @SuppressWarnings("unchecked") // The pipeline builder has checked the record types.
  private <T> Operator<T> createCombinerOperator(CombinerNode<T> node, int nodeIndex) {
    Port output = new Port(nodeIndex, null);
    RecordSizeSampler<T> sampler = null;
    for (Node consumer : getNodes()) {
      if (consumer instanceof KeyedNode<?, ?, ?> keyed && keyed.inputs().contains(output)) {
        sampler =
            new RecordSizeSampler<>(
                (Partitioning<?, T>) keyed.partitioning(), environment.spills().getBudget());
        break;
      }
    }
    return new CombinerOperator<>(
        node,
        position,
        connectConsumers(output),
        environment.spills().getBudget(),
        createNewGroupLimit(),
        sampler);
  }

  private NewGroupLimit createNewGroupLimit() {
    return new NewGroupLimit(
        environment.platform().scheduler()::getNanos,
        environment.exchange().getPolicy().getFlushPeriod());
  }

  private <K, T> Operator<T> createShuffleOperator(KeyedNode<K, T, ?> node, int nodeIndex) {
    ShuffleWriter<T> writer =
        ShuffleWriter.createWriter(
            new ShuffleWriter.Sender(
                environment.exchange(),
                environment.spills(),
                position,
                stage,
                task,
                environment.plan().getStage(nodeIndex),
                environment
                    .plan()
                    .getOrderPlan()
                    .isOrdered(environment.plan().getStage(nodeIndex))),
            node.partitioning());
    writers.add(writer);
    shufflesUpserts |= UpsertShuffle.isShuffleName(node.name());
    return record -> {
      try {
        writer.writeRecord(record);
      } catch (Exception exception) {
        throw OperatorException.attributeTo(node.name(), exception);
      }
    };
  }

  private <T> Operator<T> createOutputOperator(OutputNode<T> node) {
    OutputStager<T> stager =
        new OutputStager<>(environment.createStagingContext(), node.schema(), task, position);
    stagers.add(stager);
    if (!node.checksKey()) return stager;
    UpsertKeyCheck<T> keyCheck = new UpsertKeyCheck<>(node.schema());
    keyChecks.add(keyCheck);
    return row -> {
      stager.processRecord(row);
      keyCheck.checkRow(Objects.requireNonNull(keyedContext).getKey(), row);
    };
  }
}
