package dev.weir.runtime.publish;

import dev.weir.runtime.checkpoint.OutputShape;
import dev.weir.runtime.checkpoint.StagedPart;
import dev.weir.runtime.protocol.Command;
import dev.weir.runtime.protocol.Placement;
import dev.weir.runtime.protocol.ShardAssignment;
import dev.weir.state.storage.ObjectNames;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Predicate;

/**
 * Sends a worker's staged parts to the workers that will write their shards, while the checkpoint
 * is being saved. A writer reads from the store what it has not received. Thread-safe.
 *
 * <p>Invariant: the bytes of one checkpoint are bounded, because they share the links with the next
 * barrier.
 */
public final class OutputSender implements StagedOutput.PackListener {
  private static final long MAX_SENT_BYTES = 8 << 20;

  /** What a writer receives if all workers send their limit, and spread it evenly. */
  private static final long MAX_RECEIVED_BYTES = 32 << 20;

  private final Command.Deploy deployment;
  private final ShardAssignment assignment;
  private final Predicate<String> hasSharedTransactions;
  private final BiConsumer<String, List<ByteBuffer>> transport;
  private long checkpoint;
  private long sentBytes;

  /**
   * {@code hasSharedTransactions} takes a stream's name. {@code transport} takes a worker's
   * instance id and a message.
   */
  public OutputSender(
      Command.Deploy deployment,
      Predicate<String> hasSharedTransactions,
      BiConsumer<String, List<ByteBuffer>> transport) {
    this.deployment = deployment;
    assignment = new ShardAssignment(deployment.placement(), deployment.shardCounts());
    this.hasSharedTransactions = hasSharedTransactions;
    this.transport = transport;
  }

  @Override
  public void handlePacked(String firstName, byte[] bytes, List<StagedPart> parts) {
    Placement placement = deployment.placement();
    OutputShape output = deployment.shape().getOutput();
    long objectCheckpoint = ObjectNames.parseCheckpoint(firstName).orElseThrow();
    SortedMap<Integer, List<StagedPart>> partsByWriter = new TreeMap<>();
    for (StagedPart part : parts) {
      String stream = part.shard().stream();
      OutputShape.SinkShape sink = output.findSinkOfStream(stream).orElseThrow();
      if (sink.commitIntervalMillis() > 0) continue;
      boolean isShared = hasSharedTransactions.test(stream);
      int shardCount = Objects.requireNonNull(deployment.shardCounts().get(stream));
      int writerIndex =
          isShared
              ? assignment.getWriter(deployment.shape().getSinkShard(part.shard()))
              : output.getFirstPrimary(sink.name(), placement.workers().size());
      if (writerIndex != deployment.workerIndex()
          && reserveBytes(objectCheckpoint, part.length(), isShared ? shardCount : 1)) {
        partsByWriter.computeIfAbsent(writerIndex, _ -> new ArrayList<>()).add(part);
      }
    }
    partsByWriter.forEach(
        (writerIndex, writerParts) ->
            transport.accept(
                placement.workers().get(writerIndex).instanceId(),
                OutputCopy.encodeMessage(deployment.attempt(), firstName, bytes, writerParts)));
  }

  private synchronized boolean reserveBytes(long objectCheckpoint, int byteCount, int writerCount) {
    if (objectCheckpoint > checkpoint) {
      checkpoint = objectCheckpoint;
      sentBytes = 0;
    }
    long receiverShareBytes =
        MAX_RECEIVED_BYTES * writerCount / deployment.placement().workers().size();
    if (sentBytes + byteCount > Math.min(MAX_SENT_BYTES, receiverShareBytes)) return false;
    sentBytes += byteCount;
    return true;
  }
}
