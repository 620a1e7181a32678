package dev.weir.runtime.coordinator.election;

import dev.weir.runtime.concurrent.EventLoop;
import dev.weir.runtime.coordinator.CoordinatorSettings;
import dev.weir.runtime.platform.MetadataStore;
import dev.weir.runtime.platform.Platform;
import dev.weir.runtime.protocol.LeaderRecord;
import dev.weir.runtime.protocol.SilenceTimeout;
import dev.weir.runtime.protocol.Timeouts;
import dev.weir.runtime.protocol.UnreachableLeader;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Elects a leader through compare-and-swap on one record. The leader rewrites it in each tick. A
 * standby replaces it when neither the record nor a ping has shown it alive for a {@link
 * SilenceTimeout}, or when the record alone has not changed for a few seconds. Two coordinators may
 * briefly both believe that they lead: the term in each job record, not this class, keeps that
 * safe. The election has its own event loop, so a busy leader still renews the record.
 *
 * <p>A leader that is cut off stops rewriting the record. Without a standby, its term continues.
 */
public final class LeaderElection {
  private static final Logger LOG = LoggerFactory.getLogger(LeaderElection.class);

  /** A leader that still pings may be changing to another server of the metadata store. */
  private static final int TAKEOVER_READ_COUNT = 3 * Timeouts.SILENCE_TICKS;

  /** A coordinator that was cut off lets the others take over first, for about five minutes. */
  private static final int DEFERRAL_POLL_COUNT = 1200;

  /** Whether a leader reaches what its jobs need. */
  public enum Connectivity {
    SUFFICIENT,
    /** The workers may be down, in which case no other coordinator would do better. */
    LACKS_WORKERS,
    /** Every job waits for a worker that is cut off from the snapshot store. */
    LACKS_USABLE_WORKERS,
    LACKS_SNAPSHOT_STORE,
    /** The event loop of the coordinator has not run for a long time. */
    BLOCKED
  }

  private final Platform platform;
  private final CoordinatorSettings settings;
  private final String instanceId;
  private final EventLoop coordinatorLoop;
  private final EventLoop loop;
  private final IntSupplier silentTickCounter;
  private final AtomicInteger unhandledPollCount = new AtomicInteger();
  private final Consumer<LeaderRecord> leaderHandler;
  private final Supplier<Connectivity> connectivity;
  private volatile @Nullable String outage;
  private volatile Connectivity lastConnectivity = Connectivity.SUFFICIENT;
  private volatile long resignedTerm;
  private volatile long releasedTerm;
  private volatile long previousRenewalNanos;

  // Used by one poll at a time, on the blocking executor.
  private final SilenceTimeout timeout = new SilenceTimeout();
  private long lastTerm;
  private long lastVersion = MetadataStore.ABSENT;
  private long renewalNanos;
  private long writtenTerm;

  /** The version that the previous poll has written, if it wrote one. */
  private long writtenVersion = MetadataStore.ABSENT;

  /** The {@link UnreachableLeader} entry when the leader began to lack usable workers, or null. */
  private @Nullable Long initialReportVersion;

  private int unchangedReadCount;
  private boolean hasLed;
  private int deferralPollCount;

  /**
   * Creates an election that passes the current leader, possibly this process, to {@code
   * leaderHandler} after each poll. That and {@code connectivity} run in {@code coordinatorLoop}.
   * {@code silentTickCounter} gives the ticks since the last ping of the leader.
   */
  public LeaderElection(
      Platform platform,
      CoordinatorSettings settings,
      EventLoop coordinatorLoop,
      IntSupplier silentTickCounter,
      Consumer<LeaderRecord> leaderHandler,
      Supplier<Connectivity> connectivity) {
    this.connectivity = connectivity;
    this.platform = platform;
    this.settings = settings;
    this.coordinatorLoop = coordinatorLoop;
    this.silentTickCounter = silentTickCounter;
    loop = new EventLoop(platform.scheduler(), platform.scheduler().getControlExecutor());
    this.leaderHandler = leaderHandler;
    instanceId = platform.scheduler().createUniqueId();
    renewalNanos = platform.scheduler().getNanos();
    previousRenewalNanos = renewalNanos;
  }

  public boolean isSelf(LeaderRecord leader) {
    return leader.instanceId().equals(instanceId);
  }

  public Optional<String> findOutage() {
    return Optional.ofNullable(outage);
  }

  /**
   * Gives up {@code term}. If the record still names this process, the next poll begins a new one.
   */
  public void resignTerm(long term) {
    resignedTerm = term;
  }

  /** Takes over at the next poll, because the leader of {@code term} has asked for it. */
  public void takeOverTerm(long term) {
    releasedTerm = term;
  }

  /** Returns whether the previous leader has asked this coordinator to begin {@code term}. */
  public boolean isHandedOver(long term) {
    return releasedTerm > 0 && term == releasedTerm + 1;
  }

  /** Returns when the leader record was last written before this coordinator's latest term. */
  public long getPreviousRenewalNanos() {
    return previousRenewalNanos;
  }

  public void close() {
    loop.close();
  }

  public void pollLeader() {
    Connectivity current =
        unhandledPollCount.get() > Timeouts.CONNECTION_TICKS
            ? Connectivity.BLOCKED
            : lastConnectivity;
    loop.runBlocking(
        () -> readOrClaim(current),
        leader -> {
          outage = null;
          unhandledPollCount.incrementAndGet();
          coordinatorLoop.execute(
              () -> {
                unhandledPollCount.decrementAndGet();
                leader.ifPresent(leaderHandler);
                lastConnectivity = connectivity.get();
              });
          loop.scheduleEvent(Timeouts.TICK, this::pollLeader);
        },
        failure -> {
          if (outage == null) LOG.warn("Cannot use the metadata store: {}", failure.getMessage());
          outage = "Cannot use the metadata store: " + failure.getMessage();
          loop.scheduleEvent(Timeouts.TICK, this::pollLeader);
        });
  }

  /** Returns the leader, or nothing if another coordinator has just won a race. */
  private Optional<LeaderRecord> readOrClaim(Connectivity current) throws IOException {
    deferralPollCount = Math.max(0, deferralPollCount - 1);
    if (current != Connectivity.LACKS_USABLE_WORKERS) initialReportVersion = null;
    int previousUnchangedCount = unchangedReadCount;
    unchangedReadCount = 0;
    long ownVersion = writtenVersion;
    writtenVersion = MetadataStore.ABSENT;
    // A read costs two requests, and the write of a renewal checks the version by itself.
    if (ownVersion != MetadataStore.ABSENT && current == Connectivity.SUFFICIENT) {
      Optional<LeaderRecord> renewed =
          writeRecord(Math.max(writtenTerm, resignedTerm + 1), ownVersion);
      if (renewed.isPresent()) return renewed;
    }
    Optional<MetadataStore.Entry> entry = platform.metadata().readEntry(LeaderRecord.KEY);
    if (entry.isEmpty()) return writeRecord(1, MetadataStore.ABSENT);
    LeaderRecord leader = LeaderRecord.FORMAT.decodeDocument(LeaderRecord.KEY, entry.get().value());
    long version = entry.get().version();
    if (isSelf(leader) && leader.term() > resignedTerm && isCutOff(current, leader.term())) {
      if (deferralPollCount < DEFERRAL_POLL_COUNT - 1)
        LOG.warn("The leader is cut off ({}), and lets a standby take over", current);
      deferralPollCount = DEFERRAL_POLL_COUNT;
      return Optional.of(leader);
    }
    if (isSelf(leader)) return writeRecord(Math.max(leader.term(), resignedTerm + 1), version);
    // The polls of two processes drift, so one unchanged read is no delay.
    timeout.countTick();
    if (version == lastVersion) {
      unchangedReadCount = previousUnchangedCount + 1;
    } else if (leader.term() == lastTerm) {
      var _ = timeout.recordDelay(previousUnchangedCount - 1);
    }
    if (version != lastVersion) recordRenewal(entry.get());
    lastVersion = version;
    lastTerm = leader.term();
    boolean isOwnPredecessor = !hasLed && leader.name().equals(settings.name());
    boolean isSilent = silentTickCounter.getAsInt() >= Timeouts.SILENCE_TICKS;
    int neededReadCount =
        Math.max(timeout.getTickCount() + 1, isSilent ? 0 : TAKEOVER_READ_COUNT)
            + (deferralPollCount > 0 ? TAKEOVER_READ_COUNT : 0);
    return isOwnPredecessor
            || leader.term() == releasedTerm
            || unchangedReadCount >= neededReadCount
        ? writeRecord(leader.term() + 1, version)
        : Optional.of(leader);
  }

  /** Only a write from before this process started is dated by the metadata store's clock. */
  private void recordRenewal(MetadataStore.Entry entry) {
    renewalNanos = platform.scheduler().getNanos();
    if (lastVersion != MetadataStore.ABSENT || hasLed || entry.writeEpochMillis() == 0) return;
    long ageMillis = platform.scheduler().getEpochMillis() - entry.writeEpochMillis();
    renewalNanos -= Duration.ofMillis(Math.max(0, ageMillis)).toNanos();
  }

  private boolean isCutOff(Connectivity current, long term) throws IOException {
    return switch (current) {
      case SUFFICIENT -> false;
      case LACKS_WORKERS -> UnreachableLeader.isReported(platform.metadata(), term);
      case LACKS_USABLE_WORKERS -> hasNewReport();
      case LACKS_SNAPSHOT_STORE, BLOCKED -> true;
    };
  }

  /** An earlier report may be that of a cut which has long ended. */
  private boolean hasNewReport() throws IOException {
    long version = UnreachableLeader.readVersion(platform.metadata());
    if (initialReportVersion == null) initialReportVersion = version;
    return version != initialReportVersion;
  }

  private Optional<LeaderRecord> writeRecord(long term, long expectedVersion) throws IOException {
    if (term != writtenTerm) previousRenewalNanos = renewalNanos;
    LeaderRecord self =
        new LeaderRecord(
            term,
            settings.name(),
            instanceId,
            settings.pid(),
            platform.transport().getAddress(),
            settings.httpAddress());
    if (!platform
        .metadata()
        .compareAndSet(LeaderRecord.KEY, expectedVersion, LeaderRecord.FORMAT.encodeDocument(self)))
      return Optional.empty();
    hasLed = true;
    writtenTerm = term;
    writtenVersion = expectedVersion + 1;
    renewalNanos = platform.scheduler().getNanos();
    return Optional.of(self);
  }
}
