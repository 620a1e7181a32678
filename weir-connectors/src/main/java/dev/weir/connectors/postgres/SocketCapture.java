package dev.weir.connectors.postgres;

import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import javax.net.SocketFactory;

/**
 * Gives a connection's owner the TCP socket below its TLS socket. Closing the TLS socket would wait
 * for a thread that is blocked on it. The class is public because the driver instantiates it.
 */
public final class SocketCapture extends SocketFactory {
  /** The driver passes only strings to a factory, so the application name selects the owner. */
  static final Map<String, Consumer<Socket>> OWNERS_BY_APPLICATION_NAME = new ConcurrentHashMap<>();

  private final String applicationName;

  public SocketCapture(String applicationName) {
    this.applicationName = applicationName;
  }

  @Override
  public Socket createSocket() throws SocketException {
    Consumer<Socket> owner = OWNERS_BY_APPLICATION_NAME.get(applicationName);
    if (owner == null) throw new SocketException("The login of " + applicationName + " has ended");
    Socket socket = new Socket();
    owner.accept(socket);
    return socket;
  }

  @Override
  public Socket createSocket(String host, int port) {
    throw createUnsupportedException();
  }

  @Override
  public Socket createSocket(String host, int port, InetAddress localAddress, int localPort) {
    throw createUnsupportedException();
  }

  @Override
  public Socket createSocket(InetAddress address, int port) {
    throw createUnsupportedException();
  }

  @Override
  public Socket createSocket(
      InetAddress address, int port, InetAddress localAddress, int localPort) {
    throw createUnsupportedException();
  }

  private static UnsupportedOperationException createUnsupportedException() {
    return new UnsupportedOperationException("The driver connects its sockets itself");
  }
}
