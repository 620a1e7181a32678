package dev.weir.runtime.network;

import dev.weir.runtime.network.TransportSettings.Encryption;
import dev.weir.runtime.security.ClusterCredentials;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Decides which connections use TLS, and adds the handlers that encrypt and authenticate. */
final class ConnectionSecurity {
  private static final byte TLS_HANDSHAKE_RECORD = 22;

  private final ClusterCredentials credentials;
  private final byte[] key;
  private final Encryption encryption;
  private final boolean isBoundToLoopback;
  private @Nullable TlsContexts tlsContexts;

  ConnectionSecurity(
      ClusterCredentials credentials, Encryption encryption, boolean isBoundToLoopback)
      throws IOException {
    this.credentials = credentials;
    this.key = credentials.getTransportKey();
    this.encryption = encryption;
    this.isBoundToLoopback = isBoundToLoopback;
    if (isTlsRequired(encryption, isBoundToLoopback)) {
      getTlsContexts(); // Reports unusable credentials at start-up.
    }
  }

  static boolean isTlsRequired(Encryption encryption, boolean isLoopback) {
    return switch (encryption) {
      case AUTOMATIC -> !isLoopback;
      case ALWAYS -> true;
      case NEVER -> false;
    };
  }

  void addClientHandlers(Channel channel, InetSocketAddress peer, Runnable successAction)
      throws IOException {
    if (isTlsRequired(encryption, isBoundToLoopback && peer.getAddress().isLoopbackAddress())) {
      channel.pipeline().addLast(getTlsContexts().createHandler(channel, true));
    }
    channel.pipeline().addLast(new Handshake.Client(key, peer, successAction));
  }

  /** Returns a handler that replaces itself once the first byte shows whether TLS is in use. */
  ChannelHandler createServerHandler(InetSocketAddress advertisedAddress, Runnable successAction) {
    return new ByteToMessageDecoder() {
      @Override
      protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> unused)
          throws IOException {
        Channel channel = context.channel();
        boolean usesTls = input.getByte(input.readerIndex()) == TLS_HANDSHAKE_RECORD;
        boolean isLoopback =
            ((InetSocketAddress) channel.remoteAddress()).getAddress().isLoopbackAddress();
        if (!usesTls && isTlsRequired(encryption, isLoopback)) {
          input.skipBytes(input.readableBytes());
          throw new IOException("the peer does not use TLS");
        }
        List<InetSocketAddress> ownAddresses = new ArrayList<>();
        if (!usesTls) {
          ownAddresses.add((InetSocketAddress) channel.localAddress());
          if (!advertisedAddress.isUnresolved()) {
            ownAddresses.add(advertisedAddress);
          }
        }
        ChannelHandler tlsHandler = usesTls ? getTlsContexts().createHandler(channel, false) : null;
        context
            .pipeline()
            .addAfter(context.name(), null, new Handshake.Server(key, ownAddresses, successAction));
        if (tlsHandler != null) {
          context.pipeline().addAfter(context.name(), null, tlsHandler);
        }
        context.pipeline().remove(this);
      }
    };
  }

  private synchronized TlsContexts getTlsContexts() throws IOException {
    if (tlsContexts == null) {
      tlsContexts = new TlsContexts(credentials.getTlsIdentity());
    }
    return tlsContexts;
  }
}
