package dev.weir.runtime.network;

import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parses and formats {@code host:port} addresses. An IPv6 host before a port is in brackets. */
final class Addresses {
  private static final Pattern ADDRESS_PATTERN =
      Pattern.compile("([\\w.-]+|\\[[\\p{XDigit}:.]+])(?::(\\d{1,5}))?");
  private static final int MAX_PORT = 65_535;

  private Addresses() {}

  /** Parses without a name look-up. A {@code defaultPort} of 0 makes the port mandatory. */
  static InetSocketAddress parseAddress(String address, int defaultPort) throws IOException {
    Matcher matcher =
        ADDRESS_PATTERN.matcher(
            !address.startsWith("[") && NetUtil.isValidIpV6Address(address)
                ? "[" + address + "]"
                : address);
    if (matcher.matches()) {
      String host = matcher.group(1).replace("[", "").replace("]", "");
      int port = matcher.group(2) == null ? defaultPort : Integer.parseInt(matcher.group(2));
      if (port > 0 && port <= MAX_PORT) {
        InetAddress literal = NetUtil.createInetAddressFromIpAddressString(host);
        return literal == null
            ? InetSocketAddress.createUnresolved(host, port)
            : new InetSocketAddress(literal, port);
      }
    }
    throw new IOException("The address '" + address + "' does not have the form host:port");
  }

  /** Looks up the host's name, if it has not been resolved. May block. */
  static InetSocketAddress resolveAddress(InetSocketAddress address) throws IOException {
    return address.isUnresolved()
        ? new InetSocketAddress(InetAddress.getByName(address.getHostString()), address.getPort())
        : address;
  }

  static String formatAddress(InetSocketAddress address) {
    return NetUtil.toSocketAddressString(address.getHostString(), address.getPort());
  }
}
