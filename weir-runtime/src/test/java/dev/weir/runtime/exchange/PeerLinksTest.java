package dev.weir.runtime.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.runtime.platform.Connection;
import dev.weir.runtime.platform.ConnectionListener;
import dev.weir.runtime.platform.Transport;
import dev.weir.runtime.protocol.Timeouts;
import dev.weir.runtime.protocol.WorkerAddress;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Two workers, whose link carries a fixed number of bytes in each tick. */
class PeerLinksTest {
  private static final int TICK_BYTES = 1000;

  private final Endpoint first = new Endpoint("a");
  private final Endpoint second = new Endpoint("b");

  @BeforeEach
  void openLink() {
    first.links.ensureLink(second.address);
    runTick();
    assertThat(first.links.ensureLink(second.address)).isTrue();
  }

  @Test
  void closesIdleLinkThatThePeerHasClosedUnnoticed() {
    for (int tick = 0; tick < 10 * Timeouts.CONNECTION_TICKS; tick++) runTick();
    assertThat(first.closeCauses).isEmpty();

    for (int tick = 0; tick < 2 * Timeouts.CONNECTION_TICKS; tick++)
      first.links.handleTick(Set.of("b"));
    assertThat(first.closeCauses).hasSize(1);
  }

  @Test
  void keepsLinkWhileLargeFrameArrives() {
    first.links.sendOutput("b", List.of(ByteBuffer.allocate(100 * TICK_BYTES)));
    second.links.sendOutput("a", List.of(ByteBuffer.allocate(1)));
    for (int tick = 0; tick < 110; tick++) {
      runTick();
      assertThat(first.links.isStalled(second.address)).isFalse();
      assertThat(second.links.isStalled(first.address)).isFalse();
    }
    assertThat(second.outputCount).isOne();
  }

  @Test
  void reportsLinkThatStopsWithinLargeFrame() {
    first.links.sendOutput("b", List.of(ByteBuffer.allocate(100 * TICK_BYTES)));
    for (int tick = 0; tick < 10; tick++) runTick();
    for (int tick = 0; tick < 10; tick++) {
      first.receiveBytes(second);
      first.links.handleTick(Set.of("b"));
      second.links.handleTick(Set.of("a"));
    }
    assertThat(first.links.isStalled(second.address)).isTrue();
  }

  private void runTick() {
    second.receiveBytes(first);
    first.receiveBytes(second);
    first.links.handleTick(Set.of("b"));
    second.links.handleTick(Set.of("a"));
  }

  private static final class Endpoint implements Transport, Connection, PeerLinks.Listener {
    final WorkerAddress address;
    final PeerLinks links;
    final Queue<ByteBuffer> sentFrames = new ArrayDeque<>();
    final List<String> closeCauses = new ArrayList<>();
    int outputCount;
    long receivedByteCount;

    Endpoint(String id) {
      address = new WorkerAddress(id, id, id);
      links = new PeerLinks(this, id, this);
    }

    void receiveBytes(Endpoint sender) {
      for (int count = 0; count < TICK_BYTES && !sender.sentFrames.isEmpty(); count++) {
        receivedByteCount++;
        sender.sentFrames.element().get();
        if (!sender.sentFrames.element().hasRemaining())
          links.handleFrame(this, sender.sentFrames.remove().array());
      }
    }

    @Override
    public long getReceivedByteCount() {
      return receivedByteCount;
    }

    @Override
    public void sendFrame(List<ByteBuffer> parts) {
      ByteBuffer frame = ByteBuffer.allocate(parts.stream().mapToInt(ByteBuffer::remaining).sum());
      parts.forEach(frame::put);
      sentFrames.add(frame.flip());
    }

    @Override
    public String getAddress() {
      return address.address();
    }

    @Override
    public void acceptConnections(ConnectionListener listener) {}

    @Override
    public Connection openConnection(String peerAddress, ConnectionListener listener) {
      return this;
    }

    @Override
    public void close() {}

    @Override
    public void handleLinkUp() {}

    @Override
    public void handleFrame(String peerId, FrameCodec.Frame frame) {}

    @Override
    public void handleOutput(byte[] frame, int offset) {
      outputCount++;
    }

    @Override
    public void handleLinkDown(String peerId, String cause) {
      closeCauses.add(cause);
    }
  }
}
