package dev.weir.runtime.network;

import dev.weir.runtime.platform.Connection;
import dev.weir.runtime.platform.ConnectionListener;
import dev.weir.runtime.platform.Transport;
import dev.weir.runtime.security.ClusterCredentials;
import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.ServerChannel;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.internal.PlatformDependent;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The transport on TCP, with epoll where it is available. Every connection authenticates with a
 * {@link Handshake}, inside mutual TLS as {@link TransportSettings.Encryption} says. A failure of
 * one connection affects no other.
 */
public final class NettyTransport implements Transport {
  private static final Logger LOGGER = LoggerFactory.getLogger(NettyTransport.class);

  /** Long enough for a one-core machine that answers hundreds of TLS handshakes at once. */
  private static final Duration AUTHENTICATION_TIMEOUT = Duration.ofSeconds(20);

  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration REFUSAL_LOG_INTERVAL = Duration.ofSeconds(10);

  /**
   * Each such connection may hold about 100 KiB of direct memory. When that is exhausted, every
   * allocation blocks the network thread for half a second.
   */
  private static final int MAX_UNAUTHENTICATED_CONNECTIONS =
      Math.clamp(PlatformDependent.maxDirectMemory() / (512 << 10), 64, 2048);

  private static final int CORES_PER_THREAD = 4;
  private static final int MAX_THREAD_COUNT = 4;
  private static final String CLOSED_CAUSE = "the transport is closed";

  private final Duration authenticationTimeout;
  private final ConnectionSecurity security;
  private final EventLoopGroup eventLoops;
  private final EventLoopGroup controlLoop;
  private final Channel serverChannel;
  private final InetSocketAddress advertisedAddress;
  private final Set<NettyConnection> connections = ConcurrentHashMap.newKeySet();
  private final Set<NettyConnection> unauthenticatedConnections = ConcurrentHashMap.newKeySet();
  private final AtomicLong nextRefusalLogNanos = new AtomicLong(System.nanoTime());
  private volatile @Nullable ConnectionListener incomingListener;
  private boolean isClosed;

  /** Binds the port. Incoming connections are closed until {@link #acceptConnections} is called. */
  public static NettyTransport startTransport(
      TransportSettings settings, ClusterCredentials credentials) throws IOException {
    return new NettyTransport(settings, credentials, AUTHENTICATION_TIMEOUT);
  }

  NettyTransport(
      TransportSettings settings, ClusterCredentials credentials, Duration authenticationTimeout)
      throws IOException {
    this.authenticationTimeout = authenticationTimeout;
    InetAddress bindAddress = InetAddress.getByName(settings.bindHost());
    security =
        new ConnectionSecurity(credentials, settings.encryption(), bindAddress.isLoopbackAddress());
    int coreCount = Runtime.getRuntime().availableProcessors();
    eventLoops =
        createEventLoops(
            Math.clamp(coreCount / CORES_PER_THREAD, 1, MAX_THREAD_COUNT), "weir-network");
    controlLoop = createEventLoops(1, "weir-heartbeat");
    try {
      serverChannel = bindPort(new InetSocketAddress(bindAddress, settings.port()));
      int port = ((InetSocketAddress) serverChannel.localAddress()).getPort();
      advertisedAddress = findAdvertisedAddress(settings, bindAddress, port);
    } catch (IOException | RuntimeException e) {
      stopEventLoops();
      throw e;
    }
  }

  /** Returns one of the threads that serve the connections between workers. */
  public ScheduledExecutorService getNetworkThread() {
    return serverChannel.eventLoop();
  }

  @Override
  public String getAddress() {
    return Addresses.formatAddress(advertisedAddress);
  }

  @Override
  public void acceptConnections(ConnectionListener listener) {
    incomingListener = listener;
  }

  @Override
  public Connection openConnection(String address, ConnectionListener listener) {
    return openConnection(eventLoops, address, listener);
  }

  @Override
  public Connection openControlConnection(String address, ConnectionListener listener) {
    return openConnection(controlLoop, address, listener);
  }

  private Connection openConnection(
      EventLoopGroup group, String address, ConnectionListener listener) {
    NettyConnection connection =
        new NettyConnection(group.next(), address, true, listener, this::removeConnection);
    if (!addConnection(connection)) {
      Thread.startVirtualThread(() -> connection.closeNow(CLOSED_CAUSE));
      return connection;
    }
    connection.runOnEventLoop(() -> connection.startAuthenticationTimer(authenticationTimeout));
    try {
      InetSocketAddress peer = Addresses.parseAddress(address, 0);
      if (peer.isUnresolved()) {
        Thread.startVirtualThread(() -> resolveAndConnect(connection, peer));
      } else {
        resolveAndConnect(connection, peer);
      }
    } catch (IOException e) {
      connection.scheduleClose(NettyConnection.describeFailure(e));
    }
    return connection;
  }

  /**
   * Closes all connections. Waits briefly for the port's release, so that it can be bound again.
   */
  @Override
  public void close() {
    synchronized (this) {
      if (isClosed) {
        return;
      }
      isClosed = true;
    }
    ChannelFuture portRelease = serverChannel.close();
    connections.forEach(connection -> connection.scheduleClose(CLOSED_CAUSE));
    if (!serverChannel.eventLoop().inEventLoop()) {
      portRelease.awaitUninterruptibly(1, TimeUnit.SECONDS);
    }
    stopEventLoops();
  }

  private Channel bindPort(InetSocketAddress address) throws IOException {
    ChannelFuture binding =
        new ServerBootstrap()
            .group(eventLoops)
            .channel(getServerChannelClass())
            .option(ChannelOption.SO_REUSEADDR, true)
            .childHandler(
                new ChannelInitializer<SocketChannel>() {
                  @Override
                  protected void initChannel(SocketChannel channel) {
                    acceptChannel(channel);
                  }
                })
            .bind(address)
            .awaitUninterruptibly();
    if (!binding.isSuccess()) {
      throw new IOException(
          "Cannot listen on %s: %s"
              .formatted(Addresses.formatAddress(address), binding.cause().getMessage()),
          binding.cause());
    }
    return binding.channel();
  }

  private static InetSocketAddress findAdvertisedAddress(
      TransportSettings settings, InetAddress bindAddress, int port) throws IOException {
    if (settings.advertisedAddress() != null) {
      return Addresses.parseAddress(settings.advertisedAddress(), port);
    }
    return bindAddress.isAnyLocalAddress()
        ? InetSocketAddress.createUnresolved(InetAddress.getLocalHost().getHostName(), port)
        : new InetSocketAddress(bindAddress, port);
  }

  private void acceptChannel(SocketChannel channel) {
    ConnectionListener listener = incomingListener;
    if (listener == null || unauthenticatedConnections.size() >= MAX_UNAUTHENTICATED_CONNECTIONS) {
      var _ = channel.close();
      return;
    }
    String peerName = Addresses.formatAddress(channel.remoteAddress());
    NettyConnection connection =
        new NettyConnection(channel.eventLoop(), peerName, false, listener, this::removeConnection);
    if (!addConnection(connection)) {
      var _ = channel.close();
      return;
    }
    unauthenticatedConnections.add(connection);
    connection.startAuthenticationTimer(authenticationTimeout);
    configureChannel(channel);
    Runnable successAction =
        () -> {
          unauthenticatedConnections.remove(connection);
          connection.markAuthenticated();
        };
    channel
        .pipeline()
        .addLast(security.createServerHandler(advertisedAddress, successAction), connection);
  }

  /** Blocks only if {@code address} is unresolved. */
  private void resolveAndConnect(NettyConnection connection, InetSocketAddress address) {
    try {
      InetSocketAddress peer = Addresses.resolveAddress(address);
      connection.runOnEventLoop(() -> connectChannel(connection, peer));
    } catch (IOException e) {
      connection.scheduleClose("cannot resolve " + NettyConnection.describeFailure(e));
    }
  }

  private void connectChannel(NettyConnection connection, InetSocketAddress peer) {
    ChannelFuture connecting =
        new Bootstrap()
            .group(connection.getEventLoop())
            .channel(Epoll.isAvailable() ? EpollSocketChannel.class : NioSocketChannel.class)
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, (int) CONNECT_TIMEOUT.toMillis())
            .handler(
                new ChannelInitializer<SocketChannel>() {
                  @Override
                  protected void initChannel(SocketChannel channel) {
                    configureChannel(channel);
                    try {
                      security.addClientHandlers(channel, peer, connection::markAuthenticated);
                    } catch (IOException e) {
                      connection.closeNow(NettyConnection.describeFailure(e));
                    }
                    channel.pipeline().addLast(connection);
                  }
                })
            .connect(peer);
    var _ =
        connecting.addListener(
            result -> {
              if (!result.isSuccess()) {
                connection.closeNow(NettyConnection.describeFailure(result.cause()));
              }
            });
  }

  private static void configureChannel(SocketChannel channel) {
    channel
        .config()
        .setTcpNoDelay(true)
        .setKeepAlive(true)
        .setRecvByteBufAllocator(new AdaptiveRecvByteBufAllocator(1 << 10, 4 << 10, 256 << 10));
  }

  private synchronized boolean addConnection(NettyConnection connection) {
    return !isClosed && connections.add(connection);
  }

  private void removeConnection(NettyConnection connection, String cause) {
    connections.remove(connection);
    if (unauthenticatedConnections.remove(connection) && !cause.equals(CLOSED_CAUSE)) {
      long nowNanos = System.nanoTime();
      if (nowNanos - nextRefusalLogNanos.get() >= 0) {
        nextRefusalLogNanos.set(nowNanos + REFUSAL_LOG_INTERVAL.toNanos());
        LOGGER.warn("Refused the {}: {}", connection, cause);
      }
    }
  }

  /** Returns the type of listening socket for the result of {@link #createEventLoops}. */
  static Class<? extends ServerChannel> getServerChannelClass() {
    return Epoll.isAvailable() ? EpollServerSocketChannel.class : NioServerSocketChannel.class;
  }

  static EventLoopGroup createEventLoops(int threadCount, String name) {
    return new MultiThreadIoEventLoopGroup(
        threadCount,
        new DefaultThreadFactory(name, true),
        Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory());
  }

  private void stopEventLoops() {
    var _ = controlLoop.shutdownGracefully(0, 1, TimeUnit.SECONDS);
    var _ = eventLoops.shutdownGracefully(0, 1, TimeUnit.SECONDS);
  }
}
