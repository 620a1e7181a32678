package dev.weir.cli.run;

import dev.weir.runtime.platform.Connection;
import dev.weir.runtime.platform.ConnectionListener;
import dev.weir.runtime.platform.Transport;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Connects transports within one process, without sockets.
 *
 * <p>Invariant: one thread delivers all events, so each listener sees its connection's frames in
 * order, and its close once and last.
 */
final class InProcessNetwork {
  private final Map<String, LocalTransport> transportsByAddress = new ConcurrentHashMap<>();
  private final ExecutorService deliveryExecutor =
      new ThreadPoolExecutor(
          1,
          1,
          0,
          TimeUnit.SECONDS,
          new LinkedBlockingQueue<>(),
          Thread.ofPlatform().name("weir-network").daemon().factory(),
          new ThreadPoolExecutor.DiscardPolicy());

  Transport createTransport(String address) {
    LocalTransport transport = new LocalTransport(address);
    transportsByAddress.put(address, transport);
    return transport;
  }

  /** Ends the thread. Later events are dropped. */
  void close() {
    deliveryExecutor.shutdown();
  }

  private final class LocalTransport implements Transport {
    private final String address;
    private final Set<Endpoint> endpoints = ConcurrentHashMap.newKeySet();
    private volatile @Nullable ConnectionListener acceptor;

    LocalTransport(String address) {
      this.address = address;
    }

    @Override
    public String getAddress() {
      return address;
    }

    @Override
    public void acceptConnections(ConnectionListener listener) {
      acceptor = listener;
    }

    @Override
    public Connection openConnection(String peerAddress, ConnectionListener listener) {
      Endpoint endpoint = new Endpoint(this, listener);
      LocalTransport target = transportsByAddress.get(peerAddress);
      ConnectionListener targetListener = target == null ? null : target.acceptor;
      if (target == null || targetListener == null) {
        deliveryExecutor.execute(() -> endpoint.deliverClose("nothing listens on " + peerAddress));
      } else {
        Endpoint peer = new Endpoint(target, targetListener);
        peer.peer = endpoint;
        endpoint.peer = peer;
      }
      return endpoint;
    }

    @Override
    public void close() {
      acceptor = null;
      endpoints.forEach(Endpoint::close);
    }
  }

  private final class Endpoint implements Connection {
    private final LocalTransport owner;
    private final ConnectionListener listener;
    private volatile @Nullable Endpoint peer;

    /** Confined to the delivery thread. */
    private boolean isClosed;

    Endpoint(LocalTransport owner, ConnectionListener listener) {
      this.owner = owner;
      this.listener = listener;
      owner.endpoints.add(this);
    }

    @Override
    public void sendFrame(List<ByteBuffer> parts) {
      Endpoint receiver = peer;
      if (receiver == null) return;
      ByteBuffer frame = ByteBuffer.allocate(parts.stream().mapToInt(ByteBuffer::remaining).sum());
      parts.forEach(part -> frame.put(part.duplicate()));
      deliveryExecutor.execute(() -> receiver.deliverFrame(frame));
    }

    @Override
    public void close() {
      deliveryExecutor.execute(() -> deliverClose("the connection was closed"));
    }

    @SuppressWarnings("ByteBufferBackingArray") // sendFrame allocates the whole array.
    private void deliverFrame(ByteBuffer frame) {
      if (isClosed) return;
      try {
        listener.handleFrame(this, frame.array());
      } catch (RuntimeException exception) {
        deliverClose("a frame was refused: " + exception);
      }
    }

    private void deliverClose(String cause) {
      if (isClosed) return;
      isClosed = true;
      owner.endpoints.remove(this);
      Endpoint other = peer;
      if (other != null) other.deliverClose(cause);
      listener.handleClose(this, cause);
    }
  }
}
