package dev.weir.testkit.simulation;

import dev.weir.runtime.platform.Connection;
import dev.weir.runtime.platform.ConnectionListener;
import dev.weir.runtime.platform.Transport;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Connections that behave as TCP does: each direction delivers a prefix of its frames in order. A
 * cut delays frames until it ends, and a reset or close loses those in flight.
 */
final class SimulatedNetwork {
  private static final long MIN_LATENCY_NANOS = 20_000;
  private static final long BASE_MAX_LATENCY_NANOS = 1_000_000;

  private record Route(String fromNode, String toNode) {}

  private final EventLoop loop;
  private final Map<String, ProcessTransport> transportsByAddress = new HashMap<>();
  private final Map<Route, Long> cutEndNanos = new HashMap<>();
  private final List<Endpoint> openEndpoints = new ArrayList<>();
  private BiConsumer<SimulatedProcess, byte[]> frameObserver = (_, _) -> {};
  private double delayProbability;

  SimulatedNetwork(EventLoop loop) {
    this.loop = loop;
  }

  /** Binds {@code process} to {@code address}, in place of any earlier process. */
  Transport createTransport(SimulatedProcess process, String address) {
    ProcessTransport transport = new ProcessTransport(process, address);
    transportsByAddress.put(address, transport);
    return transport;
  }

  void addFrameObserver(BiConsumer<SimulatedProcess, byte[]> observer) {
    frameObserver = frameObserver.andThen(observer);
  }

  /** Sets the probability that a frame, and so all behind it, is delayed by up to two seconds. */
  void setDelayProbability(double probability) {
    delayProbability = probability;
  }

  /** Delays all that {@code fromNode} sends to {@code toNode} until the cut ends. */
  void cutRoute(String fromNode, String toNode, long durationNanos) {
    cutEndNanos.merge(new Route(fromNode, toNode), loop.getNanos() + durationNanos, Math::max);
  }

  /** Resets one connection. Its two ends notice at different times. */
  void resetRandomConnection() {
    if (openEndpoints.isEmpty()) return;
    Endpoint endpoint = loop.getRandom().drawElement(openEndpoints);
    loop.getTrace().countEvent("connection reset", endpoint);
    endpoint.closeLocally("connection reset");
    endpoint.notifyPeer(loop.getRandom().drawNanos(0.1, 5000));
  }

  /** Closes the connections between two nodes. Both notice at once. */
  void resetConnections(String firstNode, String secondNode) {
    for (Endpoint endpoint : List.copyOf(openEndpoints)) {
      if (endpoint.peer == null
          || !endpoint.process.getNodeName().equals(firstNode)
          || !endpoint.peer.process.getNodeName().equals(secondNode)) continue;
      endpoint.closeLocally("connection reset");
      endpoint.notifyPeer(0);
    }
  }

  /** Closes the connections of a crashed process. Its peers notice after {@code silenceNanos}. */
  void dropConnections(SimulatedProcess process, long silenceNanos) {
    for (Endpoint endpoint : List.copyOf(openEndpoints)) {
      if (!endpoint.process.equals(process)) continue;
      endpoint.closeLocally("the process crashed");
      endpoint.notifyPeer(silenceNanos);
    }
  }

  private long drawLatencyNanos() {
    return loop.getRandom().drawChance(delayProbability)
        ? loop.getRandom().drawNanos(1, 2000)
        : loop.getRandom().nextLong(MIN_LATENCY_NANOS, BASE_MAX_LATENCY_NANOS);
  }

  private long getRemainingCutNanos(SimulatedProcess sender, SimulatedProcess receiver) {
    Long endNanos = cutEndNanos.get(new Route(sender.getNodeName(), receiver.getNodeName()));
    return endNanos == null ? 0 : Math.max(0, endNanos - loop.getNanos());
  }

  private final class ProcessTransport implements Transport {
    private final SimulatedProcess process;
    private final String address;
    private @Nullable ConnectionListener acceptListener;

    ProcessTransport(SimulatedProcess process, String address) {
      this.process = process;
      this.address = address;
    }

    @Override
    public String getAddress() {
      return address;
    }

    @Override
    public void acceptConnections(ConnectionListener listener) {
      acceptListener = listener;
    }

    @Override
    public Connection openConnection(String remoteAddress, ConnectionListener listener) {
      Endpoint client = new Endpoint(process, listener);
      ProcessTransport remote = transportsByAddress.get(remoteAddress);
      if (remote == null || !remote.process.isAlive() || remote.acceptListener == null) {
        // A machine that is switched off does not answer, so the attempt may last until a timeout.
        long delayNanos = loop.getRandom().drawNanos(0.1, 3000);
        loop.scheduleAction(delayNanos, () -> client.closeLocally("connection refused"));
        return client;
      }
      Endpoint server = new Endpoint(remote.process, remote.acceptListener);
      client.peer = server;
      server.peer = client;
      return client;
    }

    @Override
    public void close() {
      acceptListener = null;
      dropConnections(process, 0);
    }
  }

  private final class Endpoint implements Connection {
    private final SimulatedProcess process;
    private final ConnectionListener listener;
    private final Queue<byte[]> incomingFrames = new ArrayDeque<>();
    private @Nullable Endpoint peer;
    private long lastArrivalNanos;
    private boolean isClosed;

    Endpoint(SimulatedProcess process, ConnectionListener listener) {
      this.process = process;
      this.listener = listener;
      openEndpoints.add(this);
    }

    @Override
    public void sendFrame(List<ByteBuffer> parts) {
      int byteCount = 0;
      for (ByteBuffer part : parts) byteCount += part.remaining();
      if (byteCount > Transport.MAX_FRAME_BYTES) {
        loop.failSimulation(new AssertionError("A frame of " + byteCount + " bytes is too long"));
      }
      ByteBuffer frame = ByteBuffer.allocate(byteCount);
      for (ByteBuffer part : parts) frame.put(part.duplicate());
      frameObserver.accept(process, frame.array());
      Endpoint receiver = peer;
      if (isClosed || receiver == null || receiver.isClosed) return;
      loop.getTrace().mixValue(byteCount);
      receiver.incomingFrames.add(frame.array());
      long arrivalNanos =
          Math.max(
              receiver.lastArrivalNanos,
              loop.getNanos() + process.transmitFrame(byteCount) + drawLatencyNanos());
      receiver.lastArrivalNanos = arrivalNanos;
      loop.scheduleAction(
          receiver.process, arrivalNanos - loop.getNanos(), () -> receiver.deliverFrame(process));
    }

    /** Delivers the oldest frame, so the order of the delivery events does not matter. */
    private void deliverFrame(SimulatedProcess sender) {
      if (isClosed) return;
      long cutNanos = getRemainingCutNanos(sender, process);
      if (cutNanos > 0) {
        loop.scheduleAction(process, cutNanos + drawLatencyNanos(), () -> deliverFrame(sender));
        return;
      }
      byte[] frame = incomingFrames.remove();
      if (loop.getTrace().isPrinted()) {
        loop.getTrace().logEvent("receives from %s: %s", sender, Trace.describeBytes(frame));
      }
      try {
        listener.handleFrame(this, frame);
      } catch (IllegalArgumentException refusal) {
        // A real transport survives any exception, but only this kind is a deliberate refusal.
        loop.getTrace().countEvent("refused frame", refusal);
        close();
      }
    }

    @Override
    public void close() {
      if (isClosed) return;
      closeLocally("closed by this process");
      notifyPeer(0);
    }

    private void notifyPeer(long delayNanos) {
      Endpoint receiver = peer;
      if (receiver == null) return;
      loop.scheduleAction(
          delayNanos + getRemainingCutNanos(process, receiver.process) + drawLatencyNanos(),
          () -> receiver.closeLocally("closed by the peer"));
    }

    private void closeLocally(String cause) {
      if (isClosed) return;
      isClosed = true;
      incomingFrames.clear();
      openEndpoints.remove(this);
      loop.scheduleAction(
          process,
          process.drawDispatchNanos(),
          () -> {
            loop.getTrace().logEvent("connection %s ends: %s", this, cause);
            listener.handleClose(this, cause);
          });
    }

    @Override
    public String toString() {
      return process + " - " + (peer == null ? "none" : peer.process);
    }
  }
}
