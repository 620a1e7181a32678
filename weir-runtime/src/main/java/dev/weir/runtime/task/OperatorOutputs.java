package dev.weir.runtime.task;

import dev.weir.api.JobHaltedException;
import dev.weir.api.OutputTag;
import dev.weir.api.RecordContext;
import dev.weir.api.graph.Node;
import dev.weir.api.graph.Port;
import dev.weir.api.graph.SourceNode;
import dev.weir.api.internal.operator.OperatorRuntime;
import dev.weir.runtime.exchange.RecordPosition;
import dev.weir.runtime.operator.Operator;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;

/** Passes the results of one operator to its consumers. */
public class OperatorOutputs<R> implements RecordContext<R>, OperatorRuntime<R> {
  final RecordPosition position;
  final FailureLatch latch;
  final TaskMeter meter;
  final Operator<Object> mainConsumer;
  boolean isInPrefetch;
  private final Node node;
  private final String sourceName;
  private final long offsetBase;
  private final OutputTag<?>[] tags;
  private final List<Operator<Object>> tagConsumers = new ArrayList<>();

  public OperatorOutputs(OperatorChain chain, int nodeIndex) {
    position = chain.getPosition();
    latch = chain.getLatch();
    meter = chain.getMeter();
    sourceName = chain.findSourceName();
    offsetBase = chain.getOffsetBase();
    node = chain.getNodes().get(nodeIndex);
    tags = chain.listConsumedTags(nodeIndex).toArray(OutputTag<?>[]::new);
    Port mainPort = new Port(nodeIndex, null);
    // A node without any consumer is an unused branch, which affects no output.
    boolean isMainOmitted =
        tags.length > 0
            && chain.getNodes().stream().noneMatch(each -> each.inputs().contains(mainPort));
    mainConsumer =
        isMainOmitted
            ? _ -> handleUnconsumedRecord("its main output")
            : chain.connectConsumers(mainPort);
    for (OutputTag<?> tag : tags)
      tagConsumers.add(chain.connectConsumers(new Port(nodeIndex, tag)));
  }

  @Override
  public final int getPartition() {
    return position.partition;
  }

  @Override
  public final long getOffset() {
    return position.offset;
  }

  @Override
  public long getRecordWatermark() {
    return position.watermark;
  }

  @Override
  public final long getExpiryLimit() {
    if (position.partition == RecordPosition.NONE || !position.hasExpiryLimit) {
      throw new IllegalStateException(
          "getExpiryLimit is not available after a shuffle, a combiner or a summation");
    }
    return position.expiryLimit;
  }

  @Override
  public final void countEvent(String name) {
    latch.runCall(() -> meter.countEvent(name));
  }

  @Override
  public void emitRecord(R record) {
    latch.checkNoFailure();
    try {
      mainConsumer.processRecord(checkRecord(record));
    } catch (Throwable thrown) {
      latch.recordFailure(thrown);
      throw thrown;
    }
  }

  @Override
  public final <S> void emitRecord(OutputTag<S> tag, S record) {
    latch.checkNoFailure();
    try {
      for (int index = 0; index < tags.length; index++) {
        if (!tags[index].equals(tag)) continue;
        tagConsumers.get(index).processRecord(checkRecord(record));
        return;
      }
      handleUnconsumedRecord("the side output \"%s\"".formatted(tag));
    } catch (Throwable thrown) {
      latch.recordFailure(thrown);
      throw thrown;
    }
  }

  @Override
  public final String getSourceName() {
    return sourceName;
  }

  @Override
  public final long getOffsetBase() {
    return offsetBase;
  }

  @Override
  public final void emitDerivedRecord(R record, long watermark) {
    int inputPartition = position.partition;
    long inputOffset = position.offset;
    long inputWatermark = position.watermark;
    position.moveTo(RecordPosition.NONE, RecordPosition.NONE, watermark);
    emitRecord(record);
    position.moveTo(inputPartition, inputOffset, inputWatermark);
  }

  /** Makes {@code thrown} fail the task, even if its caller catches it. */
  public final void recordFailure(Throwable thrown) {
    latch.recordFailure(thrown);
  }

  final Object checkRecord(Object record) {
    if (isInPrefetch) throw new IllegalStateException("prefetchState must not emit a record");
    return Objects.requireNonNull(record, "A function emitted null");
  }

  @Override
  public final boolean hasConsumer(OutputTag<?> tag) {
    return Arrays.asList(tags).contains(tag);
  }

  /** A source's outputs are optional. Its task decides on invalid records. */
  private void handleUnconsumedRecord(String outputName) {
    if (node instanceof SourceNode<?>) return;
    throw new JobHaltedException(
        "The function %s emits a record to %s, which has no consumer; the consumed side outputs are %s. Upgrade to a job that consumes that stream, or calls discardRecords() on it."
            .formatted(node.name(), outputName, Arrays.toString(tags)));
  }
}
