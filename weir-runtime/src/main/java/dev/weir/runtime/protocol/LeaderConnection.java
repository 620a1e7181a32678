package dev.weir.runtime.protocol;

import dev.weir.runtime.concurrent.EventLoop;
import dev.weir.runtime.control.ClusterStatus;
import dev.weir.runtime.platform.Connection;
import dev.weir.runtime.platform.ConnectionListener;
import dev.weir.runtime.platform.Platform;
import java.time.Duration;
import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a worker or a standby connected to the leader with the highest term. Runs in its owner's
 * event loop, but answers pings on the connection's own thread.
 *
 * <p>A worker also keeps a spare connection to each standby. A change of leader then costs one
 * message instead of a lookup and a TLS handshake for each worker.
 */
public final class LeaderConnection {
  private static final Logger LOG = LoggerFactory.getLogger(LeaderConnection.class);

  /**
   * A leader that is cut off from the metadata store still pings, so the record is read even while
   * all seems well.
   */
  private static final int LOOKUP_TICKS = Timeouts.CONNECTION_TICKS;

  /** After this many ticks a standby has replaced a dead leader, so a silent one is cut off. */
  private static final int UNREACHABLE_TICKS = 4 * Timeouts.SILENCE_TICKS;

  private static final int REPORT_PERIOD_TICKS = Timeouts.countTicks(Duration.ofSeconds(15));

  private static final int REPORTED_CLOSE_COUNT = 10;

  private static final byte[] PING = MessageCodec.COMMANDS.encodeMessage(new Command.Ping());
  private static final byte[] PONG = MessageCodec.REPORTS.encodeMessage(new Report.Pong());

  private record Spare(long pid, Connection connection) {}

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
  private final Map<String, Spare> sparesByName = new TreeMap<>();
  private @Nullable Connection connection;
  private long term;
  private int silentTickCount;

  /** Unlike {@link #silentTickCount}, it continues across connections to one leader. */
  private volatile int unreachableTickCount;

  private long reportedTerm;
  private int ticksSinceReport;
  private boolean isReporting;
  private int ticksSinceLookup;
  private boolean isLookingUp;
  private boolean hasHeardLeader;
  private int unansweredCloseCount;
  private @Nullable String lastRefusal;

  public LeaderConnection(Platform platform, EventLoop loop, Listener listener) {
    this.platform = platform;
    this.loop = loop;
    this.listener = listener;
  }

  /** Starts a connection that reads the leader record itself. */
  public void start() {
    lookUpLeader();
    loop.repeatEvent(
        Timeouts.TICK,
        () -> {
          countTick();
          lookUpLeaderIfDue();
        });
  }

  /**
   * Starts a connection whose owner passes the leader record to {@link #followLeader} each tick.
   */
  public void startWithoutLookups() {
    loop.repeatEvent(Timeouts.TICK, this::countTick);
  }

  /** Sends {@code report}, or drops it if there is no leader. */
  public void sendReport(Report report) {
    if (connection == null) return;
    MessageTimeline.logReport(report);
    try {
      connection.sendFrame(MessageCodec.REPORTS.encodeMessage(report));
    } catch (MessageTooLargeException exception) {
      LOG.warn("{}", exception.getMessage());
      exception.createFailureReport(report).ifPresent(this::sendReport);
    }
  }

  /** Returns the ticks since the latest leader was last heard. Any thread may call it. */
  public int getUnreachableTickCount() {
    return unreachableTickCount;
  }

  /**
   * Records in the metadata store that the leader is unreachable, while it is. Call it each tick.
   */
  public void reportIfUnreachable() {
    if (unreachableTickCount < UNREACHABLE_TICKS || term == 0 || isReporting) return;
    if (term <= reportedTerm && ++ticksSinceReport < REPORT_PERIOD_TICKS) return;
    ticksSinceReport = 0;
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

  public void close(String cause) {
    disconnect(cause);
    sparesByName.values().forEach(spare -> spare.connection().close());
  }

  private void disconnect(String cause) {
    if (connection == null) return;
    if (hasHeardLeader) LOG.info("Disconnected from the leader of term {}: {}", term, cause);
    connection.close();
    connection = null;
    hasHeardLeader = false;
    listener.handleDisconnect();
  }

  @SuppressWarnings("NonAtomicVolatileUpdate") // Only the event loop writes.
  private void countTick() {
    unreachableTickCount++;
    if (++silentTickCount > Timeouts.CONNECTION_TICKS) disconnect("it is silent");
  }

  private void lookUpLeaderIfDue() {
    boolean isInDoubt = connection == null || silentTickCount > Timeouts.SILENCE_TICKS;
    // Lookups by all workers in each tick would delay the takeover that a spare will announce.
    int periodTickCount =
        !isInDoubt ? LOOKUP_TICKS : sparesByName.isEmpty() ? 1 : Timeouts.SILENCE_TICKS;
    if (++ticksSinceLookup >= periodTickCount) lookUpLeader();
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

  /** Connects to {@code leader}, unless there is a connection of its term. */
  public void followLeader(LeaderRecord leader) {
    followLeader(leader, () -> openConnection(leader.address()));
  }

  private void followLeader(LeaderRecord leader, Supplier<Connection> connector) {
    if (leader.term() > term) disconnect("term " + leader.term() + " has begun");
    if (connection != null) return;
    if (leader.term() != term) {
      unreachableTickCount = 0;
      unansweredCloseCount = 0;
    }
    term = leader.term();
    listener
        .createHello(leader)
        .ifPresent(
            hello -> {
              silentTickCount = 0;
              connection = connector.get();
              sendReport(hello);
            });
  }

  private Connection openConnection(String address) {
    return platform.transport().openControlConnection(address, new FrameListener());
  }

  private void watchStandby(ClusterStatus.CoordinatorStatus standby) {
    Spare previous = sparesByName.get(standby.name());
    if (previous != null && previous.pid() == standby.pid()) return;
    if (previous != null) previous.connection().close();
    Connection spare = openConnection(standby.address());
    spare.sendFrame(MessageCodec.REPORTS.encodeMessage(new Report.AwaitTerm()));
    sparesByName.put(standby.name(), new Spare(standby.pid(), spare));
  }

  private boolean removeSpare(Connection source) {
    return sparesByName.values().removeIf(spare -> spare.connection().equals(source));
  }

  private void handleCommand(Connection source, Command command) {
    if (command instanceof Command.AnnounceTerm(LeaderRecord leader) && removeSpare(source)) {
      if (leader.term() >= term) followLeader(leader, () -> source);
      if (!source.equals(connection)) source.close();
    } else if (source.equals(connection)) {
      if (!hasHeardLeader) LOG.info("Connected to the leader of term {}", term);
      hasHeardLeader = true;
      unansweredCloseCount = 0;
      silentTickCount = 0;
      unreachableTickCount = 0;
      MessageTimeline.logCommand(command);
      if (command instanceof Command.WatchStandby watch) watchStandby(watch.standby());
      else listener.handleCommand(command);
    }
  }

  private final class FrameListener implements ConnectionListener {
    @Override
    public void handleFrame(Connection source, byte[] frame) {
      if (Arrays.equals(frame, PING)) {
        source.sendFrame(PONG);
        loop.execute(() -> handleCommand(source, new Command.Ping()));
        return;
      }
      // Decoding a deployment in cold code would delay the next pong.
      loop.execute(
          () -> {
            Command command;
            try {
              command = MessageCodec.COMMANDS.decodeMessage(frame);
            } catch (IllegalArgumentException exception) {
              if (!Objects.equals(exception.getMessage(), lastRefusal))
                LOG.error("Closing the connection to a coordinator: {}", exception.getMessage());
              lastRefusal = exception.getMessage();
              source.close();
              closeConnection(source, "it broke the protocol");
              return;
            }
            handleCommand(source, command);
          });
    }

    @Override
    public void handleClose(Connection source, String cause) {
      loop.execute(() -> closeConnection(source, cause));
    }

    private void closeConnection(Connection source, String cause) {
      if (removeSpare(source) || !source.equals(connection)) return;
      // An earlier build closes the connection without sending its protocol version.
      if (!hasHeardLeader && lastRefusal == null && ++unansweredCloseCount == REPORTED_CLOSE_COUNT)
        LOG.warn(
            "{} connections to the leader of term {} closed without an answer: {}. If it is running, see its log: it may run another build of Weir. The protocol version of this process is {}.",
            REPORTED_CLOSE_COUNT,
            term,
            cause,
            MessageCodec.VERSION_PREFIX.strip());
      disconnect(cause);
    }
  }
}
