package dev.weir.testkit.simulation;

import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The path of blocking calls to one server. A call's effect is an event of the environment, so it
 * happens even if the caller has crashed, been paused or timed out since it sent the request.
 */
public final class RemoteService {
  private static final long MIN_LATENCY_NANOS = 50_000;
  private static final long BASE_MAX_LATENCY_NANOS = 2_000_000;

  /** What the server does for one call, atomically. */
  @FunctionalInterface
  interface Effect<T> {
    T applyEffect() throws IOException;
  }

  private final String name;
  private final EventLoop loop;
  private final Map<String, Long> outageEndNanosByNode = new HashMap<>();
  private final Set<String> nodesWithoutWrites = new HashSet<>();
  private final Set<String> nodesWithoutReads = new HashSet<>();
  private Consumer<String> callObserver = _ -> {};
  private final Map<String, Long> readDelayNanosByNode = new HashMap<>();
  private final Map<String, Long> linkIdleNanosByNode = new HashMap<>();
  private long oneWayNanos;
  private long nanosPerByte;
  private double faultProbability;
  private long readPeriodNanos;
  private long lastReadEndNanos;
  private long freezeEndNanos;
  private long slowdownEndNanos;
  private long slowdownMaxLatencyNanos;

  RemoteService(String name, EventLoop loop) {
    this.name = name;
    this.loop = loop;
  }

  /** Sets who is told, in the caller, the name of each request and reply; it may stop there. */
  void setCallObserver(Consumer<String> observer) {
    callObserver = observer;
  }

  /** Sets the probability of a lost request, a lost reply or a late effect in each call. */
  void setFaultProbability(double probability) {
    faultProbability = probability;
  }

  /** Returns whether to inject a fault that is specific to this server, and counts it. */
  boolean drawFault(String kind) {
    if (!loop.getRandom().drawChance(faultProbability)) return false;
    loop.getTrace().countEvent(kind, name);
    return true;
  }

  void countEvent(String kind, Object subject) {
    loop.getTrace().countEvent(kind, subject);
  }

  /** Makes every call from the node time out. Its effect may still happen. */
  public void startOutage(String nodeName, long durationNanos) {
    outageEndNanosByNode.merge(nodeName, loop.getNanos() + durationNanos, Math::max);
  }

  /** Makes the node's uploads hang for a minute and fail, until {@link #endOutage}. Reads pass. */
  public void startWriteOutage(String nodeName) {
    nodesWithoutWrites.add(nodeName);
  }

  void checkWritable() throws IOException {
    if (!nodesWithoutWrites.contains(loop.getCurrentProcess().getNodeName())) return;
    loop.sleepFor(Duration.ofMinutes(1).toNanos());
    throw new IOException("Simulated timeout of an upload");
  }

  /** Makes the node's reads of existing objects time out, until {@link #endOutage}. */
  public void startReadOutage(String nodeName) {
    nodesWithoutReads.add(nodeName);
  }

  void checkReadable() throws IOException {
    if (!nodesWithoutReads.contains(loop.getCurrentProcess().getNodeName())) return;
    loop.sleepFor(Duration.ofMinutes(2).toNanos());
    throw new IOException("Simulated timeout of a response body");
  }

  /** Delays each of the node's reads of a range. Its other requests are unaffected. */
  public void setReadDelay(String nodeName, Duration delay) {
    readDelayNanosByNode.put(nodeName, delay.toNanos());
  }

  /** Makes the server answer only one read of a range in each {@code period}, in order. */
  public void setReadPeriod(Duration period) {
    readPeriodNanos = period.toNanos();
  }

  void delayRead() {
    if (readPeriodNanos > 0) {
      lastReadEndNanos = Math.max(lastReadEndNanos, loop.getNanos()) + readPeriodNanos;
      loop.sleepFor(lastReadEndNanos - loop.getNanos());
    }
    Long delayNanos = readDelayNanosByNode.get(loop.getCurrentProcess().getNodeName());
    if (delayNanos != null) loop.sleepFor(delayNanos);
  }

  /** Adds {@code latency} to the round trip of each call. */
  public void setLatency(Duration latency) {
    oneWayNanos = latency.toNanos() / 2;
  }

  /** Limits the link of each node to this server. Both directions share it. */
  public void setBandwidth(long bytesPerSecond) {
    nanosPerByte = Duration.ofSeconds(1).toNanos() / bytesPerSecond;
  }

  /** Blocks until the caller's link has carried its earlier transfers and this one. */
  void transferBytes(int byteCount) {
    if (nanosPerByte == 0) return;
    String nodeName = loop.getCurrentProcess().getNodeName();
    long endNanos =
        Math.max(linkIdleNanosByNode.getOrDefault(nodeName, 0L), loop.getNanos())
            + byteCount * nanosPerByte;
    linkIdleNanosByNode.put(nodeName, endNanos);
    loop.sleepFor(endNanos - loop.getNanos());
  }

  /** Makes the server keep its connections, and answer nothing until {@code durationNanos} end. */
  public void freezeServer(long durationNanos) {
    freezeEndNanos = Math.max(freezeEndNanos, loop.getNanos() + durationNanos);
  }

  void startSlowdown(long maxLatencyNanos, long durationNanos) {
    slowdownMaxLatencyNanos = Math.max(BASE_MAX_LATENCY_NANOS, maxLatencyNanos);
    slowdownEndNanos = loop.getNanos() + durationNanos;
  }

  /** Ends the node's outage now. Calls that are in progress still time out. */
  public void endOutage(String nodeName) {
    outageEndNanosByNode.remove(nodeName);
    nodesWithoutWrites.remove(nodeName);
    nodesWithoutReads.remove(nodeName);
  }

  long getRemainingOutageNanos(SimulatedProcess process) {
    return Math.max(
        0, outageEndNanosByNode.getOrDefault(process.getNodeName(), 0L) - loop.getNanos());
  }

  long drawLatencyNanos() {
    boolean isSlow = loop.getNanos() < slowdownEndNanos;
    return Math.max(0, freezeEndNanos - loop.getNanos())
        + oneWayNanos
        + loop.getRandom()
            .nextLong(MIN_LATENCY_NANOS, isSlow ? slowdownMaxLatencyNanos : BASE_MAX_LATENCY_NANOS);
  }

  /** Blocks the running action for one call. {@code operation} and {@code subject} are logged. */
  <T> T callServer(String operation, Object subject, Effect<T> effect) throws IOException {
    callObserver.accept(name + " " + operation + " request");
    Call<T> call = new Call<>(operation, subject, effect);
    SeededRandom random = loop.getRandom();
    if (getRemainingOutageNanos(call.caller) > 0 || random.drawChance(faultProbability)) {
      long timeoutNanos = random.drawNanos(1, 3000);
      switch (random.nextInt(3)) {
        case 0 -> loop.getTrace().countEvent("lost request", call);
        case 1 -> {
          loop.getTrace().countEvent("lost reply", call);
          loop.scheduleAction(random.nextLong(timeoutNanos), call::applyEffect);
        }
        default -> {
          loop.getTrace().countEvent("late effect", call);
          loop.scheduleAction(timeoutNanos + random.drawNanos(1, 10_000), call::applyEffect);
        }
      }
      loop.sleepFor(timeoutNanos);
      throw new IOException("Simulated timeout of " + call);
    }
    Thread thread = Thread.currentThread();
    loop.scheduleAction(
        drawLatencyNanos(),
        () -> {
          call.applyEffect();
          loop.scheduleResumption(call.caller, thread, drawLatencyNanos());
        });
    loop.suspendAction();
    callObserver.accept(name + " " + operation + " reply");
    return call.getResult();
  }

  @Override
  public String toString() {
    return name;
  }

  private final class Call<T> {
    private final SimulatedProcess caller = loop.getCurrentProcess();
    private final String operation;
    private final Object subject;
    private final Effect<T> effect;
    private @Nullable T result;
    private @Nullable IOException refusal;

    Call(String operation, Object subject, Effect<T> effect) {
      this.operation = operation;
      this.subject = subject;
      this.effect = effect;
    }

    void applyEffect() {
      loop.getTrace().logEvent("%s from %s", this, caller);
      try {
        result = effect.applyEffect();
      } catch (IOException exception) {
        loop.getTrace().logEvent("refuses: %s", exception);
        refusal = exception;
      }
    }

    T getResult() throws IOException {
      if (refusal != null) throw refusal;
      return Objects.requireNonNull(result);
    }

    @Override
    public String toString() {
      return name + " " + operation + " " + subject;
    }
  }
}
