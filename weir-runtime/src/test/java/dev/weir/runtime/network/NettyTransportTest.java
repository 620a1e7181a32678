package dev.weir.runtime.network;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.runtime.JavaProcesses;
import dev.weir.runtime.network.TransportSettings.Encryption;
import dev.weir.runtime.platform.Connection;
import dev.weir.runtime.platform.ConnectionListener;
import dev.weir.runtime.platform.Transport;
import dev.weir.runtime.security.ClusterCredentials;
import dev.weir.runtime.security.Hmac;
import dev.weir.servers.Ports;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class NettyTransportTest {
  private static final byte[] FAILING_FRAME = {'f', 'a', 'i', 'l'};
  private static ClusterCredentials credentials;

  private final List<Transport> transports = new ArrayList<>();
  private final RecordingListener serverEvents = new RecordingListener(true);
  private final RecordingListener clientEvents = new RecordingListener(false);

  /** Records events, and optionally sends each frame back. */
  private static final class RecordingListener implements ConnectionListener {
    final BlockingQueue<byte[]> frames = new LinkedBlockingQueue<>();
    final BlockingQueue<String> closeCauses = new LinkedBlockingQueue<>();
    private final boolean echoesFrames;

    RecordingListener(boolean echoesFrames) {
      this.echoesFrames = echoesFrames;
    }

    @Override
    public void handleFrame(Connection connection, byte[] frame) {
      if (Arrays.equals(frame, FAILING_FRAME)) {
        throw new IllegalArgumentException("malformed frame");
      }
      frames.add(frame);
      if (echoesFrames) {
        connection.sendFrame(frame);
      }
    }

    @Override
    public void handleClose(Connection connection, String cause) {
      closeCauses.add(cause);
    }
  }

  @BeforeAll
  static void createCredentials(@TempDir Path directory) throws IOException {
    credentials = ClusterCredentials.createCredentials(directory.resolve("credentials"));
  }

  @AfterEach
  void closeTransports() {
    transports.forEach(Transport::close);
  }

  @ParameterizedTest
  @EnumSource
  void deliversFramesInOrderAndReportsClose(Encryption encryption) throws Exception {
    Transport server = startTransport(credentials, encryption);
    Connection connection =
        startTransport(credentials, encryption).openConnection(server.getAddress(), clientEvents);
    Random random = new Random(1);
    List<byte[]> frames = new ArrayList<>(List.of(new byte[0]));
    for (int index = 0; index < 2000; index++) {
      int length = index == 1000 ? Transport.MAX_FRAME_BYTES : random.nextInt(1 << (index % 17));
      frames.add(new byte[length]);
      random.nextBytes(frames.getLast());
    }
    frames.forEach(connection::sendFrame);
    for (byte[] frame : frames) {
      assertThat(Arrays.mismatch(clientEvents.frames.take(), frame)).isEqualTo(-1);
    }
    assertThatThrownBy(() -> connection.sendFrame(new byte[Transport.MAX_FRAME_BYTES + 1]))
        .hasMessageContaining("exceeds the limit");
    connection.close();
    assertThat(clientEvents.closeCauses.take()).contains("this process");
    assertThat(serverEvents.closeCauses.take()).contains("by the peer");
  }

  @Test
  void servesHundredsOfTlsConnectionsWithOneSharedBuffer() throws Exception {
    Transport server = startTransport(credentials, Encryption.AUTOMATIC);
    Transport client = startTransport(credentials, Encryption.ALWAYS);
    List<ByteBuffer> parts = List.of(ByteBuffer.wrap(new byte[] {1}), ByteBuffer.allocate(1));
    for (int index = 0; index < 250; index++) {
      client.openConnection(server.getAddress(), clientEvents).sendFrame(parts);
    }
    for (int index = 0; index < 250; index++) {
      assertThat(clientEvents.frames.take()).containsExactly(1, 0);
    }
    server.close();
    for (int index = 0; index < 250; index++) {
      clientEvents.closeCauses.take();
      assertThat(serverEvents.closeCauses.take()).contains("transport is closed");
    }
  }

  @Test
  void knowsThatItsOutgoingConnectionIsOnLoopback() throws Exception {
    Transport server = startTransport(credentials, Encryption.AUTOMATIC);
    Transport client = startTransport(credentials, Encryption.AUTOMATIC);
    Connection connection = client.openConnection(server.getAddress(), clientEvents);

    connection.sendFrame(new byte[] {1});
    clientEvents.frames.take();

    assertThat(connection.isLoopback()).isTrue();
  }

  @Test
  void usesTlsOffLoopbackByDefault() {
    assertThat(ConnectionSecurity.isTlsRequired(Encryption.AUTOMATIC, false)).isTrue();
    assertThat(TransportSettings.LOOPBACK.encryption()).isEqualTo(Encryption.AUTOMATIC);
  }

  @ParameterizedTest
  @EnumSource(names = {"AUTOMATIC", "ALWAYS"})
  void refusesOtherCluster(Encryption encryption, @TempDir Path directory) throws Exception {
    assertRefused(
        startTransport(ClusterCredentials.createCredentials(directory), encryption),
        startTransport(credentials, encryption));
  }

  @Test
  void refusesForeignCertificateEvenWithTheSecret(@TempDir Path directory) throws Exception {
    ClusterCredentials.createCredentials(directory);
    for (String name : List.of("secret", "ca.pem")) {
      Files.copy(
          credentials.getDirectory().resolve(name),
          directory.resolve(name),
          StandardCopyOption.REPLACE_EXISTING);
    }
    Transport foreign =
        startTransport(ClusterCredentials.loadCredentials(directory), Encryption.ALWAYS);
    Transport member = startTransport(credentials, Encryption.ALWAYS);
    assertRefused(foreign, member);
    assertRefused(member, foreign);
  }

  @Test
  void refusesPlaintextWhereTlsIsRequired() throws Exception {
    assertRefused(
        startTransport(credentials, Encryption.NEVER),
        startTransport(credentials, Encryption.ALWAYS));
  }

  @ParameterizedTest
  @ValueSource(ints = {-1, Transport.MAX_FRAME_BYTES + 1})
  void closesOnlyConnectionWithBadFrame(int length) throws Exception {
    Transport server = startTransport(credentials, Encryption.AUTOMATIC);
    Connection healthy = server.openConnection(server.getAddress(), clientEvents);
    try (Socket socket = openSocket(server)) {
      byte[] hello = sendHello(socket, (InetSocketAddress) socket.getRemoteSocketAddress());
      byte[] nonce = Arrays.copyOf(socket.getInputStream().readNBytes(48), 16);
      byte[] proof =
          Hmac.computeHmac(credentials.getTransportKey(), new byte[] {'C'}, hello, nonce);
      socket.getOutputStream().write(ByteBuffer.allocate(36).put(proof).putInt(length).array());
      assertThat(serverEvents.closeCauses.take()).contains("exceeds the limit");
    }
    server.openConnection(server.getAddress(), clientEvents).sendFrame(FAILING_FRAME);
    assertThat(serverEvents.closeCauses.take()).isEqualTo("malformed frame");
    healthy.sendFrame(new byte[] {1});
    assertThat(clientEvents.frames.take()).containsExactly(1);
  }

  @Test
  void refusesReflectedProofAndHelloForOtherAddress() throws Exception {
    Transport server = startTransport(credentials, Encryption.AUTOMATIC);
    try (Socket socket = openSocket(server)) {
      sendHello(socket, (InetSocketAddress) socket.getRemoteSocketAddress());
      byte[] serverProof = Arrays.copyOfRange(socket.getInputStream().readNBytes(48), 16, 48);
      socket.getOutputStream().write(Arrays.copyOf(serverProof, 36)); // With an empty frame.
      assertThat(socket.getInputStream().read()).isEqualTo(-1);
    }
    try (Socket socket = openSocket(server)) {
      sendHello(socket, (InetSocketAddress) socket.getLocalSocketAddress());
      assertThat(socket.getInputStream().read()).isEqualTo(-1);
    }
    assertThat(serverEvents.frames).isEmpty();
    assertThat(serverEvents.closeCauses).isEmpty();
  }

  @Test
  void closesConnectionThatDoesNotAuthenticateInTime() throws Exception {
    try (Transport server =
        new NettyTransport(TransportSettings.LOOPBACK, credentials, Duration.ofMillis(100))) {
      server.acceptConnections(serverEvents);
      try (Socket socket = openSocket(server)) {
        assertThat(socket.getInputStream().read()).isEqualTo(-1);
      }
    }
  }

  @Test
  void keepsDirectMemoryFreeOfIncompleteTlsRecords(@TempDir Path directory) throws Exception {
    ProcessBuilder builder =
        JavaProcesses.createBuilder(FloodMain.class, directory.resolve("credentials").toString());
    builder
        .command()
        .addAll(
            1,
            List.of(
                "-XX:MaxDirectMemorySize=24m",
                "--enable-native-access=ALL-UNNAMED",
                "--sun-misc-unsafe-memory-access=allow"));
    Process process = builder.redirectErrorStream(true).start();
    try {
      assertThat(new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8))
          .contains("last peer: -1", "echoed")
          .doesNotContain("Cannot reserve");
    } finally {
      process.destroyForcibly();
    }
  }

  /** Echoes a frame on an earlier connection, after 900 peers have begun a TLS record. */
  static final class FloodMain {
    public static void main(String[] arguments) throws Exception {
      RecordingListener events = new RecordingListener(false);
      try (Transport server =
          new NettyTransport(
              TransportSettings.LOOPBACK,
              ClusterCredentials.createCredentials(Path.of(arguments[0])),
              Duration.ofMinutes(10))) {
        server.acceptConnections(new RecordingListener(true));
        Connection connection = server.openConnection(server.getAddress(), events);
        connection.sendFrame(new byte[1]);
        events.frames.take();
        byte[] record = Arrays.copyOf(new byte[] {22, 3, 1, 62, -128, 1, 0, 62, -128}, 15_000);
        List<Socket> sockets = new ArrayList<>();
        while (sockets.size() < 900) {
          sockets.add(openSocket(server));
          try {
            sockets.getLast().getOutputStream().write(record);
          } catch (IOException _) {
            // The server has closed the connection.
          }
        }
        try {
          System.out.println("last peer: " + sockets.getLast().getInputStream().read());
        } catch (SocketException _) {
          System.out.println("last peer: -1");
        }
        connection.sendFrame(new byte[4 << 20]);
        if (events.frames.poll(90, TimeUnit.SECONDS) != null) System.out.println("echoed");
        for (Socket socket : sockets) socket.close();
      }
    }

    private FloodMain() {}
  }

  @Test
  void reportsEveryFailureToConnect() throws Exception {
    Transport client = startTransport(credentials, Encryption.AUTOMATIC);
    client.openConnection("127.0.0.1:" + Ports.findFreePort(), clientEvents);
    assertThat(clientEvents.closeCauses.take()).contains("refused");
    client.openConnection("no port", clientEvents);
    assertThat(clientEvents.closeCauses.take()).contains("host:port");
    try (Transport idle = NettyTransport.startTransport(TransportSettings.LOOPBACK, credentials)) {
      assertRefused(client, idle);
    }
    client.close();
    client.openConnection(client.getAddress(), clientEvents).sendFrame(new byte[1]);
    assertThat(clientEvents.closeCauses.take()).contains("transport is closed");
  }

  @Test
  void bindsNamedHostAndReleasesItsPort() throws Exception {
    TransportSettings settings = new TransportSettings("localhost", Ports.findFreePort());
    for (int round = 0; round < 2; round++) {
      try (Transport server = NettyTransport.startTransport(settings, credentials)) {
        assertThatThrownBy(() -> NettyTransport.startTransport(settings, credentials))
            .hasMessageContaining("Cannot listen on");
        server.acceptConnections(serverEvents);
        server.openConnection(server.getAddress(), clientEvents).sendFrame(new byte[] {1});
        assertThat(clientEvents.frames.take()).containsExactly(1);
      }
    }
  }

  private void assertRefused(Transport client, Transport server) throws InterruptedException {
    client.openConnection(server.getAddress(), clientEvents).sendFrame(new byte[1]);
    assertThat(clientEvents.closeCauses.take()).isNotEmpty();
    assertThat(serverEvents.frames).isEmpty();
    assertThat(serverEvents.closeCauses).isEmpty();
  }

  private Transport startTransport(ClusterCredentials ownCredentials, Encryption encryption)
      throws IOException {
    Transport transport =
        NettyTransport.startTransport(
            new TransportSettings("127.0.0.1", 0, null, encryption), ownCredentials);
    transports.add(transport);
    transport.acceptConnections(serverEvents);
    return transport;
  }

  private static Socket openSocket(Transport server) throws IOException {
    InetSocketAddress address = Addresses.parseAddress(server.getAddress(), 0);
    Socket socket = new Socket(address.getAddress(), address.getPort());
    socket.setSoTimeout(60_000);
    return socket;
  }

  private static byte[] sendHello(Socket socket, InetSocketAddress dialed) throws IOException {
    byte[] hello =
        ByteBuffer.allocate(Handshake.HELLO_BYTES)
            .putInt(Handshake.MAGIC)
            .put(Handshake.VERSION)
            .put(Handshake.encodeEndpoint(dialed))
            .array();
    socket.getOutputStream().write(hello);
    return hello;
  }
}
