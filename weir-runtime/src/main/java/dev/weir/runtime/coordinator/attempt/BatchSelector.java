package dev.weir.runtime.coordinator.attempt;

import dev.weir.runtime.checkpoint.CheckpointManifest;
import dev.weir.runtime.checkpoint.CheckpointRef;
import dev.weir.runtime.checkpoint.SinkPosition;
import dev.weir.runtime.concurrent.EventLoop;
import dev.weir.runtime.concurrent.Retrier;
import dev.weir.runtime.coordinator.context.JobContext;
import dev.weir.runtime.protocol.Failure;
import dev.weir.state.store.ReadAhead;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.function.Consumer;

/**
 * Loads the next batch of one sink, and changes its range in the job's record where that is
 * permitted. Runs in the attempt's event loop.
 *
 * <p>Invariant: a batch has exactly the range of the sink's durable {@link SinkPosition}, and no
 * range spans the checkpoint of a savepoint or backup.
 */
record BatchSelector(
    JobContext job,
    String sink,
    long epoch,
    CheckpointBacklog backlog,
    EventLoop loop,
    Retrier retrier,
    Consumer<Failure> failureHandler) {
  private static final String ACTION = "read the unpublished checkpoints";

  /** A manifest may take megabytes of the heap. */
  private static final int MAX_LOADED_MANIFEST_COUNT = 8;

  /**
   * Passes the batch to {@code resultHandler}.
   *
   * @param maxRowCount that the range may be changed to hold; empty if its commit may have been
   *     tried
   */
  void selectBatch(OptionalLong maxRowCount, Consumer<PublicationBatch> resultHandler) {
    SinkPosition position = job.getRecord().checkpoints().getPosition(sink);
    long first = position.firstUnpublished();
    long recordedLast = Objects.requireNonNull(position.next()).checkpoint();
    backlog.loadRefs(
        first,
        () -> {
          long maxLast =
              maxRowCount.isPresent()
                  ? job.retained().findCommitBoundary(recordedLast)
                  : recordedLast;
          List<CheckpointRef> refs = backlog.listRefs(first, maxLast);
          loadBatch(
              refs,
              maxRowCount,
              batch -> {
                if (maxRowCount.isEmpty() && batch.getCheckpoint() < recordedLast)
                  throw new IllegalStateException(
                      "The batch of sink %s ends at checkpoint=%d, expected %d"
                          .formatted(sink, batch.getCheckpoint(), recordedLast));
                if (batch.getCheckpoint() == recordedLast) resultHandler.accept(batch);
                else recordRange(batch, resultHandler);
              });
        },
        failureHandler);
  }

  private void loadBatch(
      List<CheckpointRef> refs,
      OptionalLong maxRowCount,
      Consumer<PublicationBatch> resultHandler) {
    job.manifests()
        .loadManifest(
            refs.getFirst(),
            loop,
            retrier,
            manifest -> {
              PublicationBatch batch = new PublicationBatch(sink, epoch, manifest);
              if (refs.size() == 1 || !batch.needsEncoding()) {
                resultHandler.accept(batch);
                return;
              }
              loop.runBlocking(
                  () -> extendBatch(batch, refs.subList(1, refs.size()), maxRowCount),
                  resultHandler,
                  thrown -> failureHandler.accept(Failure.classifyFailure(ACTION, thrown)));
            },
            failureHandler);
  }

  private PublicationBatch extendBatch(
      PublicationBatch batch, List<CheckpointRef> refs, OptionalLong maxRowCount)
      throws IOException {
    ReadAhead<CheckpointManifest> manifests =
        new ReadAhead<>(
            refs.stream()
                .map(ref -> new ReadAhead.SizedRead<>(1, () -> readManifest(ref)))
                .toList(),
            MAX_LOADED_MANIFEST_COUNT,
            job.leader().platform().scheduler().getReadAheadExecutor());
    for (int count = 0; count < refs.size(); count++) {
      if (!batch.tryAddCheckpoint(manifests.takeResult(), maxRowCount)) break;
    }
    return batch;
  }

  private CheckpointManifest readManifest(CheckpointRef ref) throws IOException {
    return retrier.callUntilSuccess(
        ACTION, () -> CheckpointManifest.FORMAT.readDocument(job.objects(), ref.manifestObject()));
  }

  private void recordRange(PublicationBatch batch, Consumer<PublicationBatch> resultHandler) {
    CheckpointRef last = backlog.listRefs(batch.getCheckpoint(), batch.getCheckpoint()).getFirst();
    job.store()
        .updateRecord(
            record -> record.withCheckpoints(record.checkpoints().withRange(sink, last)),
            () -> loop.execute(() -> resultHandler.accept(batch)));
  }
}
