package dev.weir.runtime.publish;

import dev.weir.api.sink.CommitRecord;
import dev.weir.api.sink.SinkSession;
import dev.weir.runtime.protocol.Command;
import dev.weir.runtime.protocol.Failure;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Holds a publisher's session from a commit until its next use. After a planned switch, the next
 * attempt takes it from there, and need not fence the sink and examine it again. Thread-safe.
 *
 * <p>Invariant: a session passes only from the one publisher of an epoch to that of the next epoch.
 * No session that may commit has opened in between, so its last commit is the sink's.
 */
public final class SessionSlot implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(SessionSlot.class);

  record IdleSession(SinkSession session, MovableContext context, CommitRecord lastCommit) {}

  private final long epoch;
  private final String definitionObject;
  private final Executor blockingExecutor;
  private @Nullable IdleSession idle;
  private boolean isClosed;

  SessionSlot(Command.Deploy deployment, Executor blockingExecutor) {
    epoch = deployment.attempt().epoch();
    definitionObject = deployment.configuration().definitionObject();
    this.blockingExecutor = blockingExecutor;
  }

  synchronized void putSession(IdleSession session) {
    idle = session;
    if (isClosed) close();
  }

  synchronized @Nullable IdleSession takeSession() {
    IdleSession taken = idle;
    idle = null;
    return taken;
  }

  /** Returns whether the attempt of {@code deployment} may take the session. */
  boolean isPredecessorOf(Command.Deploy deployment) {
    return deployment.attempt().epoch() == epoch + 1
        && deployment.configuration().definitionObject().equals(definitionObject);
  }

  /** Closes the session in the background, and also one that is put later. */
  @Override
  public synchronized void close() {
    isClosed = true;
    IdleSession taken = takeSession();
    if (taken != null) blockingExecutor.execute(() -> closeSession(taken.session()));
  }

  private static void closeSession(SinkSession session) {
    try {
      session.close();
    } catch (Throwable failure) {
      LOG.warn("Cannot close a sink session", Failure.ensurePrintable(failure));
    }
  }
}
