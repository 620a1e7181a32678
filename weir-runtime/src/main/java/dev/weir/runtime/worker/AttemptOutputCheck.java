package dev.weir.runtime.worker;

import dev.weir.api.graph.NamedSink;
import dev.weir.api.sink.CommitRecord;
import dev.weir.runtime.checkpoint.CheckpointLog;
import dev.weir.runtime.concurrent.EventLoop;
import dev.weir.runtime.concurrent.Retrier;
import dev.weir.runtime.protocol.Command;
import dev.weir.runtime.protocol.Failure;
import dev.weir.runtime.publish.OutputCheck;
import dev.weir.state.storage.ObjectStore;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Checks that no sink is ahead of a job's record. It passes when all sinks have answered, or soon
 * after the first, so that one that is down delays no other. Its publisher checks it when it
 * returns. Runs in the attempt's event loop.
 */
final class AttemptOutputCheck {
  private static final Duration MAX_WAIT = Duration.ofSeconds(1);

  private final Command.CheckOutput command;
  private final EventLoop loop;
  private final Runnable passHandler;
  private int remainingCount;
  private volatile boolean hasPassed;

  AttemptOutputCheck(Command.CheckOutput command, EventLoop loop, Runnable passHandler) {
    this.command = command;
    this.loop = loop;
    this.passHandler = passHandler;
  }

  /** {@code objects} is the store below the job's prefix. */
  void checkSinks(
      List<NamedSink> sinks,
      ObjectStore objects,
      Retrier retrier,
      Consumer<Failure> failureHandler) {
    remainingCount = sinks.size();
    for (NamedSink sink : sinks) {
      loop.runBlocking(
          () ->
              retrier.callUntilSuccess(
                  "read " + sink.sink().describeLocation(),
                  () -> hasPassed || checkSink(sink, objects)),
          _ -> {
            if (--remainingCount == 0) reportPass();
            else loop.scheduleEvent(MAX_WAIT, this::reportPass);
          },
          thrown -> failureHandler.accept(Failure.classifyFailure("read the output", thrown)));
    }
  }

  private boolean checkSink(NamedSink sink, ObjectStore objects) throws IOException {
    CheckpointLog log = command.checkpoints();
    Optional<CommitRecord> lastCommit =
        OutputCheck.checkNotAhead(
            sink.sink(), sink.getOwnerId(command.attempt().jobId()), log.getPosition(sink.name()));
    OutputCheck.checkOffsets(sink, lastCommit, objects, log);
    return true;
  }

  private void reportPass() {
    if (hasPassed) return;
    hasPassed = true;
    passHandler.run();
  }
}
