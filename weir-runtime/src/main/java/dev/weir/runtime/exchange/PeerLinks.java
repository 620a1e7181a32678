package dev.weir.runtime.exchange;

import dev.weir.api.Durations;
import dev.weir.api.codec.ByteArrayInput;
import dev.weir.api.codec.ByteArrayOutput;
import dev.weir.api.codec.LittleEndian;
import dev.weir.runtime.platform.Connection;
import dev.weir.runtime.platform.ConnectionListener;
import dev.weir.runtime.platform.Transport;
import dev.weir.runtime.protocol.Timeouts;
import dev.weir.runtime.protocol.WorkerAddress;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * One connection to each other worker, shared by all jobs and kept across recoveries. Thread-safe.
 * The worker with the lower instance id connects. Each side acknowledges the frames that it
 * received, so a link that loses frames in one direction is noticed. A frame that is still arriving
 * counts as progress at both ends.
 */
public final class PeerLinks implements ConnectionListener {
  private static final byte HELLO = 1;
  private static final byte DATA = 2;
  private static final byte ACKNOWLEDGEMENT = 3;
  private static final byte OUTPUT = 4;

  /** Needs an acknowledgement, and so shows whether the peer has closed an idle link unnoticed. */
  private static final byte KEEPALIVE = 5;

  /** An acknowledgement which also says that a part of the next frame has arrived. */
  private static final byte PROGRESS = 6;

  private static final int HEADER_BYTES = 1 + Long.BYTES;

  /** Above a short checkpoint interval, so that the next barrier carries the acknowledgement. */
  private static final int ACKNOWLEDGEMENT_TICKS = Timeouts.countTicks(Duration.ofMillis(1250));

  private static final int KEEPALIVE_TICKS = Timeouts.countTicks(Duration.ofSeconds(5));
  private static final int UNUSED_TICKS = Timeouts.countTicks(Duration.ofMinutes(10));

  /** Receives link events on network threads. */
  public interface Listener {
    void handleLinkUp();

    void handleFrame(String peerId, FrameCodec.Frame frame);

    /** Receives the body of {@link #sendOutput}, which starts at {@code offset}. */
    void handleOutput(byte[] frame, int offset);

    void handleLinkDown(String peerId, String cause);
  }

  private final Transport transport;
  private final String localId;
  private final Listener listener;
  private final Map<String, Link> linksByPeerId = new ConcurrentHashMap<>();
  private final Map<Connection, Link> linksByConnection = new ConcurrentHashMap<>();

  public PeerLinks(Transport transport, String localId, Listener listener) {
    this.transport = transport;
    this.localId = localId;
    this.listener = listener;
  }

  /**
   * Returns whether the link to {@code peer} is up. If there is none and it is this worker's turn,
   * starts to connect.
   */
  public synchronized boolean ensureLink(WorkerAddress peer) {
    Link link = linksByPeerId.get(peer.instanceId());
    if (link == null && localId.compareTo(peer.instanceId()) < 0) {
      addLink(peer.instanceId(), transport.openConnection(peer.address(), this));
    }
    return link != null && link.isUp;
  }

  /** Returns whether {@code peer} should have acknowledged a frame by now. */
  public boolean isStalled(WorkerAddress peer) {
    Link link = linksByPeerId.get(peer.instanceId());
    return link != null && link.isStalled();
  }

  /** Sends a frame, and returns false if there is no link. */
  boolean sendFrame(String peerId, FrameCodec.Frame frame) {
    Link link = linksByPeerId.get(peerId);
    if (link != null)
      link.sendFrame(DATA, FrameCodec.encodeFrame(frame, !link.connection.isLoopback()));
    return link != null;
  }

  /** Sends a copy of staged output, unless there is no link. */
  public void sendOutput(String peerId, List<ByteBuffer> body) {
    Link link = linksByPeerId.get(peerId);
    if (link != null) link.sendFrame(OUTPUT, body);
  }

  /**
   * Sends overdue acknowledgements, and closes links that are dead or that no attempt has used for
   * long.
   */
  public void handleTick(Set<String> usedPeerIds) {
    for (Link link : linksByPeerId.values()) {
      link.unusedTickCount = usedPeerIds.contains(link.peerId) ? 0 : link.unusedTickCount + 1;
      if (link.unusedTickCount > UNUSED_TICKS) {
        removeLink(link, "it is unused");
      } else if (!link.checkProgress()) {
        removeLink(
            link,
            "frames were not acknowledged for "
                + Durations.formatDuration(Timeouts.TICK.multipliedBy(Timeouts.CONNECTION_TICKS)));
      }
    }
  }

  public void closeLinks() {
    linksByPeerId.values().forEach(link -> removeLink(link, "the worker is stopping"));
  }

  @Override
  public void handleFrame(Connection connection, byte[] frame) {
    if (frame[0] == HELLO) {
      handleHello(connection, frame);
      return;
    }
    Link link = linksByConnection.get(connection);
    if (link == null || frame[0] < DATA || frame[0] > PROGRESS) {
      throw new IllegalArgumentException("Unexpected frame type " + frame[0]);
    }
    link.recordFrame(frame);
    if (frame[0] == DATA)
      listener.handleFrame(link.peerId, FrameCodec.decodeFrame(frame, HEADER_BYTES));
    if (frame[0] == OUTPUT) listener.handleOutput(frame, HEADER_BYTES);
  }

  @Override
  public synchronized void handleClose(Connection connection, String cause) {
    Link link = linksByConnection.get(connection);
    if (link != null) removeLink(link, cause);
  }

  private synchronized void handleHello(Connection connection, byte[] frame) {
    ByteArrayInput input = new ByteArrayInput(frame);
    input.setPosition(HEADER_BYTES);
    String peerId = FrameCodec.readShortString(input);
    if (!FrameCodec.readShortString(input).equals(localId))
      throw new IllegalArgumentException("The peer expects another worker process");
    Link link = linksByConnection.get(connection);
    if (link == null) {
      if (localId.compareTo(peerId) < 0)
        throw new IllegalArgumentException("The link was closed before the peer answered");
      link = addLink(peerId, connection);
    }
    link.recordFrame(frame);
    link.isUp = true;
    listener.handleLinkUp();
  }

  private Link addLink(String peerId, Connection connection) {
    Link previous = linksByPeerId.get(peerId);
    if (previous != null) removeLink(previous, "the peer reconnected");
    Link link = new Link(peerId, connection);
    ByteArrayOutput hello = new ByteArrayOutput(128);
    hello.writeString(localId);
    hello.writeString(peerId);
    linksByConnection.put(connection, link);
    link.sendFrame(HELLO, List.of(ByteBuffer.wrap(hello.toByteArray())));
    linksByPeerId.put(peerId, link);
    return link;
  }

  private synchronized void removeLink(Link link, String cause) {
    if (!linksByPeerId.remove(link.peerId, link)) return;
    linksByConnection.remove(link.connection);
    link.connection.close();
    listener.handleLinkDown(link.peerId, cause);
  }

  private static final class Link {
    final String peerId;
    final Connection connection;
    volatile boolean isUp;
    int unusedTickCount;
    private long sentCount;
    private long acknowledgedCount;
    private long receivedCount;
    private long reportedCount;
    private int unreportedTickCount;
    private int stalledTickCount;
    private int ticksSinceFrame;
    private long receivedByteCount;

    Link(String peerId, Connection connection) {
      this.peerId = peerId;
      this.connection = connection;
    }

    synchronized void sendFrame(byte type, List<ByteBuffer> body) {
      List<ByteBuffer> parts = new ArrayList<>(body.size() + 1);
      parts.add(
          ByteBuffer.allocate(HEADER_BYTES)
              .order(ByteOrder.LITTLE_ENDIAN)
              .put(type)
              .putLong(receivedCount)
              .flip());
      parts.addAll(body);
      if (isCounted(type)) sentCount++;
      reportedCount = receivedCount;
      unreportedTickCount = 0;
      connection.sendFrame(parts);
    }

    synchronized void recordFrame(byte[] frame) {
      if (isCounted(frame[0])) receivedCount++;
      ticksSinceFrame = 0;
      if (frame[0] == PROGRESS) stalledTickCount = 0;
      long peerReceivedCount = LittleEndian.getLong(frame, 1);
      // A HELLO acknowledges nothing, but the time of the TLS handshake before it is no stall.
      if (peerReceivedCount > acknowledgedCount || frame[0] == HELLO) stalledTickCount = 0;
      acknowledgedCount = peerReceivedCount;
    }

    private static boolean isCounted(byte type) {
      return type != ACKNOWLEDGEMENT && type != PROGRESS;
    }

    synchronized boolean isStalled() {
      return isUp && stalledTickCount > ACKNOWLEDGEMENT_TICKS;
    }

    /** Counts one tick, and returns false if the link is dead. */
    synchronized boolean checkProgress() {
      long previousByteCount = receivedByteCount;
      receivedByteCount = connection.getReceivedByteCount();
      if (++ticksSinceFrame > 1 && isUp && receivedByteCount > previousByteCount) {
        stalledTickCount = 0; // The peer's acknowledgements are queued behind that frame.
        sendFrame(PROGRESS, List.of());
      } else if (ticksSinceFrame > KEEPALIVE_TICKS && acknowledgedCount == sentCount) {
        sendFrame(KEEPALIVE, List.of());
      }
      if (reportedCount < receivedCount && ++unreportedTickCount >= ACKNOWLEDGEMENT_TICKS)
        sendFrame(ACKNOWLEDGEMENT, List.of());
      return acknowledgedCount == sentCount || ++stalledTickCount <= Timeouts.CONNECTION_TICKS;
    }
  }
}
