package dev.weir.runtime.network;

import dev.weir.runtime.read.ReadService;
import dev.weir.runtime.security.TlsIdentity;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.timeout.IdleStateHandler;
import io.netty.util.internal.PlatformDependent;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The HTTP server of a worker, which serves only reads of state. It runs on Netty, which a worker
 * has loaded anyway, and answers a usual read on the thread that has received it.
 */
public class NettyReadServer implements AutoCloseable {
  public static final String UNKNOWN_TOKEN_MESSAGE =
      "The bearer token is missing or belongs to another cluster";

  /** The verdict on an {@code Authorization} header. */
  public enum Access {
    GRANTED,
    OTHER_TOKEN,
    UNKNOWN_TOKEN
  }

  /** A connection may hold about 100 KiB of direct memory, which the job's links need too. */
  private static final int MAX_CONNECTION_COUNT =
      Math.clamp(PlatformDependent.maxDirectMemory() / (512 << 10), 64, 4096);

  /** Longer than the 30 s for which the JDK's client keeps an idle connection. */
  private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(60);

  /** Holds the longest key with every byte escaped. */
  private static final int MAX_REQUEST_LINE_BYTES = 16 << 10;

  private static final int CORES_PER_THREAD = 2;

  private final Function<String, Access> accessCheck;
  private final @Nullable SslContext sslContext;
  private final EventLoopGroup eventLoops;
  private final Channel serverChannel;
  private final String url;
  private final AtomicInteger connectionCount = new AtomicInteger();
  private final UnsentAnswers unsentAnswers =
      new UnsentAnswers(PlatformDependent.maxDirectMemory() / 8);
  private volatile @Nullable ReadService service;

  /**
   * Binds the port. Connections wait in the kernel until {@link #attachService}.
   *
   * @param advertisedHost as in a URL, so an IPv6 address is in brackets
   * @param identity null for plain HTTP, which is only for a loopback address
   */
  protected NettyReadServer(
      InetSocketAddress address,
      String advertisedHost,
      @Nullable TlsIdentity identity,
      Function<String, Access> accessCheck,
      int coreCount)
      throws IOException {
    this.accessCheck = accessCheck;
    sslContext =
        identity == null
            ? null
            : SslContextBuilder.forServer(identity.getPrivateKey(), identity.getCertificate())
                .protocols("TLSv1.3")
                .build();
    eventLoops =
        NettyTransport.createEventLoops(Math.ceilDiv(coreCount, CORES_PER_THREAD), "weir-read");
    ChannelFuture binding =
        new ServerBootstrap()
            .group(eventLoops)
            .channel(NettyTransport.getServerChannelClass())
            .option(ChannelOption.SO_REUSEADDR, true)
            .option(ChannelOption.AUTO_READ, false)
            .childHandler(
                new ChannelInitializer<SocketChannel>() {
                  @Override
                  protected void initChannel(SocketChannel channel) {
                    acceptChannel(channel);
                  }
                })
            .bind(address)
            .awaitUninterruptibly();
    serverChannel = binding.channel();
    if (!binding.isSuccess()) {
      close();
      throw new IOException(
          "Cannot serve reads on %s:%d: %s"
              .formatted(address.getHostString(), address.getPort(), binding.cause().getMessage()),
          binding.cause());
    }
    int port = ((InetSocketAddress) serverChannel.localAddress()).getPort();
    url = "%s://%s:%d".formatted(identity == null ? "http" : "https", advertisedHost, port);
  }

  public String getUrl() {
    return url;
  }

  /** The service is attached last, because its worker is created with the server's URL. */
  public void attachService(ReadService attachedService) {
    service = attachedService;
    serverChannel.config().setAutoRead(true);
  }

  private void acceptChannel(SocketChannel channel) {
    var _ = channel.closeFuture().addListener(_ -> connectionCount.decrementAndGet());
    ReadService attached = service;
    if (connectionCount.incrementAndGet() > MAX_CONNECTION_COUNT || attached == null) {
      var _ = channel.close();
      return;
    }
    if (sslContext != null) channel.pipeline().addLast(sslContext.newHandler(channel.alloc()));
    channel
        .pipeline()
        .addLast(
            new HttpServerCodec(
                new HttpDecoderConfig().setMaxInitialLineLength(MAX_REQUEST_LINE_BYTES)),
            // Only a response counts as activity, so a peer without a token cannot stay.
            new IdleStateHandler(0, IDLE_TIMEOUT.toSeconds(), 0, TimeUnit.SECONDS),
            new ReadConnection(attached, accessCheck, unsentAnswers));
  }

  @Override
  public final void close() {
    var _ = eventLoops.shutdownGracefully(0, 1, TimeUnit.SECONDS);
  }
}
