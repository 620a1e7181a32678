package dev.weir.runtime.protocol;

import dev.weir.runtime.concurrent.EventLoop;
import dev.weir.runtime.platform.Connection;
import dev.weir.runtime.platform.ConnectionListener;
import dev.weir.runtime.platform.Platform;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a worker or a standby connected to the leader with the highest term. Runs in its owner's
 * event loop.
 */
public final class LeaderConnection {
  private static final Logger LOG = LoggerFactory.getLogger(LeaderConnection.class);

  /**
   * A leader that is cut off from the metadata store still pings, so the record is read even while
   * all seems well.
   */
  private static final int LOOKUP_TICKS = 8;

  /** After this many ticks a standby has replaced a dead leader, so a silent one is cut off. */
  private static final int UNREACHABLE_TICKS = 2 * Timeouts.SUSPICION_TICKS;

  /** The owner of the connection. */
  public interface Listener {
    /** Returns the first message for {@code leader}, or nothing to stay disconnected from it. */
    Optional<Report> createHello(LeaderRecord leader);

    void handleCommand(Command command);

    /** Reports and commands may have been lost. */
    void handleDisconnect();
  }

  private final Platform platform;
  private final EventLoop loop;
  private final Listener listener;
  private @Nullable Connection connection;
  private long term;
  private int silentTickCount;

  /** Unlike {@link #silentTickCount}, it continues across connections to one leader. */
  private int unreachableTickCount;

  private long reportedTerm;
  private boolean isReporting;
  private int ticksSinceLookup;
  private boolean isLookingUp;
  private boolean hasHeardLeader;

  public LeaderConnection(Platform platform, EventLoop loop, Listener listener) {
    this.platform = platform;
    this.loop = loop;
    this.listener = listener;
  }

  public void start() {
    lookUpLeader();
    loop.repeatEvent(Timeouts.TICK, this::handleTick);
  }

  /** Sends {@code report}, or drops it if there is no leader. */
  public void sendReport(Report report) {
    if (connection != null) connection.sendFrame(MessageCodec.REPORTS.encodeMessage(report));
  }

  /** Records in the metadata store that the leader is unreachable, if it is. Call it each tick. */
  public void reportIfUnreachable() {
    if (++unreachableTickCount < UNREACHABLE_TICKS || term <= reportedTerm || isReporting) return;
    isReporting = true;
    long unreachableTerm = term;
    loop.runBlocking(
        () -> UnreachableLeader.reportTerm(platform.metadata(), unreachableTerm),
        isReported -> {
          isReporting = false;
          if (isReported) reportedTerm = unreachableTerm;
        },
        failure -> {
          isReporting = false;
          LOG.debug("Cannot report the leader as unreachable", failure);
        });
  }

  public void disconnect(String cause) {
    if (connection == null) return;
    if (hasHeardLeader) LOG.info("Disconnected from the leader of term {}: {}", term, cause);
    connection.close();
    connection = null;
    hasHeardLeader = false;
    listener.handleDisconnect();
  }

  private void handleTick() {
    if (++silentTickCount > Timeouts.CONNECTION_TICKS) disconnect("it is silent");
    if (connection == null
        || silentTickCount > 2 * Timeouts.PING_TICKS
        || ++ticksSinceLookup >= LOOKUP_TICKS) lookUpLeader();
  }

  private void lookUpLeader() {
    if (isLookingUp) return;
    isLookingUp = true;
    ticksSinceLookup = 0;
    loop.runBlocking(
        () -> LeaderRecord.readLeader(platform.metadata()),
        leader -> {
          isLookingUp = false;
          leader.ifPresent(this::followLeader);
        },
        failure -> {
          isLookingUp = false;
          LOG.debug("Cannot read the leader record", failure);
        });
  }

  private void followLeader(LeaderRecord leader) {
    if (leader.term() > term) disconnect("term " + leader.term() + " has begun");
    if (connection != null) return;
    if (leader.term() != term) unreachableTickCount = 0;
    term = leader.term();
    listener
        .createHello(leader)
        .ifPresent(
            hello -> {
              silentTickCount = 0;
              connection =
                  platform.transport().openConnection(leader.address(), new FrameListener());
              sendReport(hello);
            });
  }

  @SuppressWarnings("ReferenceEquality")
  private final class FrameListener implements ConnectionListener {
    @Override
    public void handleFrame(Connection source, byte[] frame) {
      Command command = MessageCodec.COMMANDS.decodeMessage(frame);
      loop.execute(
          () -> {
            if (source != connection) return;
            if (!hasHeardLeader) LOG.info("Connected to the leader of term {}", term);
            hasHeardLeader = true;
            silentTickCount = 0;
            unreachableTickCount = 0;
            listener.handleCommand(command);
          });
    }

    @Override
    public void handleClose(Connection source, String cause) {
      loop.execute(
          () -> {
            if (source == connection) disconnect(cause);
          });
    }
  }
}
