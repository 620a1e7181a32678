package dev.weir.runtime.network;

import dev.weir.runtime.platform.Connection;
import dev.weir.runtime.platform.ConnectionListener;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One connection, from before its socket exists until it closes. All methods but those of {@link
 * Connection} run on its event loop.
 *
 * <p>Invariant: no frame is written or delivered before the peer has authenticated. The listener
 * never hears of an incoming connection that did not authenticate.
 */
final class NettyConnection extends ChannelInboundHandlerAdapter implements Connection {
  private static final Logger LOGGER = LoggerFactory.getLogger(NettyConnection.class);

  /** Small frames share one buffer and one system call; large ones are cut to fit a CPU cache. */
  private static final int WRITE_BYTES = 256 << 10;

  /** The bytes written in one turn, after which other connections on the event loop get theirs. */
  private static final int TURN_BYTES = 4 * WRITE_BYTES;

  /** Flow control keeps queues far shorter; only a peer that stopped reading reaches this. */
  private static final long MAX_QUEUED_BYTES = 1L << 30;

  private final EventLoop eventLoop;
  private final String peerName;
  private final boolean isOutgoing;
  private final ConnectionListener listener;
  private final BiConsumer<NettyConnection, String> closeAction;
  private final FrameQueue outgoingFrames = new FrameQueue();
  private final FrameReader frameReader = new FrameReader();
  private final AtomicBoolean isWriteScheduled = new AtomicBoolean();
  private final AtomicLong receivedByteCount = new AtomicLong();
  private volatile boolean isClosed;
  private boolean isAuthenticated;
  private @Nullable Channel channel;
  private volatile boolean isLoopback;
  private @Nullable Future<?> authenticationTimer;

  NettyConnection(
      EventLoop eventLoop,
      String peerName,
      boolean isOutgoing,
      ConnectionListener listener,
      BiConsumer<NettyConnection, String> closeAction) {
    this.eventLoop = eventLoop;
    this.peerName = peerName;
    this.isOutgoing = isOutgoing;
    this.listener = listener;
    this.closeAction = closeAction;
  }

  @Override
  public void sendFrame(List<ByteBuffer> parts) {
    if (isClosed) {
      return;
    }
    outgoingFrames.addFrame(parts);
    if (outgoingFrames.getByteCount() > MAX_QUEUED_BYTES) {
      scheduleClose("more than " + MAX_QUEUED_BYTES + " bytes wait for the peer");
    } else {
      scheduleWrite();
    }
  }

  @Override
  public boolean isLoopback() {
    return isLoopback;
  }

  @Override
  public long getReceivedByteCount() {
    return receivedByteCount.get();
  }

  @Override
  public void close() {
    scheduleClose("closed by this process");
  }

  @Override
  public String toString() {
    return (isOutgoing ? "connection to " : "connection from ") + peerName;
  }

  /** Closes the connection after the actions already on its event loop. Any thread may call it. */
  void scheduleClose(String cause) {
    runOnEventLoop(() -> closeNow(cause));
  }

  /** Any thread may call it. The transport closes every connection before it stops the loop. */
  void runOnEventLoop(Runnable action) {
    try {
      eventLoop.execute(action);
    } catch (RejectedExecutionException e) {
      LOGGER.trace("The transport of the {} is closed", this);
    }
  }

  EventLoop getEventLoop() {
    return eventLoop;
  }

  void startAuthenticationTimer(Duration timeout) {
    authenticationTimer =
        eventLoop.schedule(
            () -> closeNow("not authenticated within " + timeout.toMillis() + " ms"),
            timeout.toNanos(),
            TimeUnit.NANOSECONDS);
  }

  void markAuthenticated() {
    isAuthenticated = true;
    isLoopback =
        channel != null
            && channel.remoteAddress() instanceof InetSocketAddress peer
            && peer.getAddress().isLoopbackAddress();
    cancelAuthenticationTimer();
    scheduleWrite();
  }

  void closeNow(String cause) {
    if (isClosed) {
      return;
    }
    isClosed = true;
    cancelAuthenticationTimer();
    outgoingFrames.discardFrames();
    if (channel != null) {
      var _ = channel.close();
    }
    closeAction.accept(this, cause);
    if (isOutgoing || isAuthenticated) {
      try {
        listener.handleClose(this, cause);
      } catch (RuntimeException e) {
        LOGGER.warn("The listener of the {} failed in handleClose", this, e);
      }
    }
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    channel = context.channel();
    if (isClosed) {
      var _ = channel.close();
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) throws IOException {
    ByteBuf input = (ByteBuf) message;
    receivedByteCount.addAndGet(input.readableBytes());
    try {
      byte[] frame;
      while (isAuthenticated && !isClosed && (frame = frameReader.readFrame(input)) != null) {
        listener.handleFrame(this, frame);
      }
    } finally {
      input.release();
    }
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    if (context.channel().isWritable()) {
      scheduleWrite();
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    closeNow(
        isAuthenticated
            ? "closed by the peer"
            : "closed by the peer during authentication; it may be starting, or have other"
                + " credentials or TLS settings");
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
    if (isAuthenticated && !(failure instanceof IOException)) {
      LOGGER.warn("Closing the {}", this, failure);
    }
    closeNow(describeFailure(failure));
  }

  static String describeFailure(Throwable failure) {
    return failure.getMessage() == null ? failure.toString() : failure.getMessage();
  }

  private void scheduleWrite() {
    if (!isWriteScheduled.get() && isWriteScheduled.compareAndSet(false, true)) {
      runOnEventLoop(this::writeFrames);
    }
  }

  private void writeFrames() {
    isWriteScheduled.set(false); // First, so that a frame added from now on schedules another turn.
    Channel target = channel;
    if (target == null || !isAuthenticated) {
      return;
    }
    try {
      for (int writtenBytes = 0; !isClosed && target.isWritable(); ) {
        int length = (int) Math.min(WRITE_BYTES, outgoingFrames.getByteCount());
        if (length == 0) {
          return;
        }
        if (writtenBytes >= TURN_BYTES) {
          scheduleWrite();
          return;
        }
        ByteBuf buffer = target.alloc().directBuffer(length, length);
        outgoingFrames.drainBytes(buffer, length);
        var _ = target.writeAndFlush(buffer, target.voidPromise());
        writtenBytes += length;
      }
    } catch (RuntimeException | OutOfMemoryError e) {
      closeNow(describeFailure(e)); // Otherwise the stream would stall or have a gap.
    }
  }

  private void cancelAuthenticationTimer() {
    if (authenticationTimer != null) {
      authenticationTimer.cancel(false);
    }
  }
}
