package dev.weir.runtime.network;

import dev.weir.runtime.security.TlsIdentity;
import io.netty.channel.Channel;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.OpenSsl;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;

/**
 * Mutual TLS 1.3 for both ends of a connection. BoringSSL is used where its native library loads,
 * because its handshakes cost a fraction of the JDK's in a new JVM. See journal/transport.md.
 */
final class TlsContexts {
  private final SslContext clientContext;
  private final SslContext serverContext;

  TlsContexts(TlsIdentity identity) throws IOException {
    clientContext =
        buildContext(
            SslContextBuilder.forClient()
                .keyManager(identity.getPrivateKey(), identity.getCertificate())
                .endpointIdentificationAlgorithm(null),
            identity);
    serverContext =
        buildContext(
            SslContextBuilder.forServer(identity.getPrivateKey(), identity.getCertificate())
                .clientAuth(ClientAuth.REQUIRE),
            identity);
  }

  SslHandler createHandler(Channel channel, boolean isClient) {
    SslHandler handler = (isClient ? clientContext : serverContext).newHandler(channel.alloc());
    handler.setHandshakeTimeoutMillis(0); // The connection's own timeout covers the handshake.
    handler.setCloseNotifyFlushTimeoutMillis(100);
    return handler;
  }

  private static SslContext buildContext(SslContextBuilder builder, TlsIdentity identity)
      throws IOException {
    return builder
        .sslProvider(OpenSsl.isAvailable() ? SslProvider.OPENSSL : SslProvider.JDK)
        .trustManager(identity.createTrustManager())
        .protocols("TLSv1.3")
        .build();
  }
}
