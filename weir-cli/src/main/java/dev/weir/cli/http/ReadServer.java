package dev.weir.cli.http;

import dev.weir.runtime.network.NettyReadServer;
import dev.weir.runtime.security.TlsIdentity;
import java.io.IOException;
import java.net.InetSocketAddress;
import org.jspecify.annotations.Nullable;

/** A worker's server for reads of state, which accepts the read token and the operator token. */
public final class ReadServer extends NettyReadServer {
  public ReadServer(
      InetSocketAddress address,
      String advertisedHost,
      @Nullable TlsIdentity identity,
      ApiTokens tokens,
      int coreCount)
      throws IOException {
    super(address, advertisedHost, identity, header -> checkAccess(header, tokens), coreCount);
  }

  private static Access checkAccess(String authorization, ApiTokens tokens) {
    if (tokens.isReader(authorization) || tokens.isOperator(authorization)) return Access.GRANTED;
    return tokens.isViewer(authorization) ? Access.OTHER_TOKEN : Access.UNKNOWN_TOKEN;
  }
}
