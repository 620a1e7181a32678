package dev.weir.servers;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** A standalone ZooKeeper server or a quorum of them. Sessions may be as short as one second. */
public final class ZooKeeperEnsemble implements AutoCloseable {
  private static final int STATUS_TIMEOUT_MILLIS = 2000;
  private static final List<String> JVM_OPTIONS =
      List.of("-Xmx512m", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1");

  private final List<Integer> clientPorts = new ArrayList<>();
  private final List<ServerProcess> servers = new ArrayList<>();

  /** Starts {@code serverCount} servers (usually 1 or 3) and returns when all serve clients. */
  public static ZooKeeperEnsemble start(Path directory, int serverCount) throws IOException {
    return start(directory, serverCount, Map.of());
  }

  /** Like {@link #start(Path, int)}, with additional lines for each server's configuration. */
  public static ZooKeeperEnsemble start(
      Path directory, int serverCount, Map<String, String> extraProperties) throws IOException {
    return new ZooKeeperEnsemble(directory.toAbsolutePath(), serverCount, extraProperties);
  }

  private ZooKeeperEnsemble(Path directory, int serverCount, Map<String, String> extraProperties)
      throws IOException {
    Files.createDirectories(directory);
    Map<String, String> properties = new LinkedHashMap<>();
    properties.put("tickTime", "500");
    properties.put("initLimit", "40");
    properties.put("syncLimit", "10");
    properties.put("maxSessionTimeout", "60000");
    properties.put("maxClientCnxns", "0");
    properties.put("preAllocSize", "1024");
    properties.put("clientPortAddress", "127.0.0.1");
    properties.put("admin.enableServer", "false");
    properties.put("4lw.commands.whitelist", "srvr");
    for (int index = 0; serverCount > 1 && index < serverCount; index++) {
      properties.put(
          "server." + (index + 1),
          "127.0.0.1:" + Ports.findFreePort() + ":" + Ports.findFreePort());
    }
    // A quorum member with an empty disk does not vote until it has caught up.
    properties.put("db.autocreate", Boolean.toString(serverCount == 1));
    properties.putAll(extraProperties);
    for (int index = 0; index < serverCount; index++) {
      int port = Ports.findFreePort();
      String serverId = Integer.toString(index + 1);
      Path dataDirectory = directory.resolve("zookeeper-" + index);
      if (!Files.exists(dataDirectory)) { // This file exempts the very first start from that rule.
        Files.createFile(Files.createDirectories(dataDirectory).resolve("initialize"));
      }
      properties.put("clientPort", Integer.toString(port));
      properties.put("dataDir", dataDirectory.toString());
      Path configFile =
          ConfigFiles.writeProperties(directory.resolve("zookeeper-" + index + ".cfg"), properties);
      clientPorts.add(port);
      servers.add(
          new ServerProcess(
              directory.resolve("zookeeper-" + index + ".log"),
              dataDirectory,
              Executables.buildJavaCommand(
                  JVM_OPTIONS, "org.apache.zookeeper.server.quorum.QuorumPeerMain", configFile),
              Map.of(),
              () -> Files.writeString(dataDirectory.resolve("myid"), serverId),
              _ -> readStatus(port).contains("Mode: ")));
    }
    ServerProcess.startAll(servers);
  }

  public String getConnectString() {
    return clientPorts.stream().map(port -> "127.0.0.1:" + port).collect(joining(","));
  }

  public ServerProcess getServer(int serverIndex) {
    return servers.get(serverIndex);
  }

  public int getServerCount() {
    return servers.size();
  }

  /** Returns the index of the leader, or of the standalone server. No server may be paused. */
  public int findLeaderIndex() throws IOException {
    for (int index = 0; index < servers.size(); index++) {
      if (servers.get(index).isAlive()) {
        String status = readStatus(clientPorts.get(index));
        if (status.contains("Mode: leader") || status.contains("Mode: standalone")) {
          return index;
        }
      }
    }
    throw new IOException("No server of " + getConnectString() + " is the leader");
  }

  @Override
  public void close() {
    servers.forEach(ServerProcess::kill);
  }

  private static String readStatus(int port) throws IOException {
    try (Socket socket = new Socket()) {
      socket.connect(
          new InetSocketAddress(InetAddress.getLoopbackAddress(), port), STATUS_TIMEOUT_MILLIS);
      socket.setSoTimeout(STATUS_TIMEOUT_MILLIS);
      socket.getOutputStream().write("srvr".getBytes(UTF_8));
      return new String(socket.getInputStream().readAllBytes(), UTF_8);
    }
  }
}
