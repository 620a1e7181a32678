package dev.weir.servers;

import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Base64;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * A KRaft cluster in which every node is both broker and controller. Starting on a used directory
 * resumes its topics. Topics default to one replica per broker (at most 3) and are kept forever.
 */
public final class KafkaCluster implements AutoCloseable {
  private static final String CLIENT_LISTENER = "PLAINTEXT";
  private static final String CONTROLLER_LISTENER = "CONTROLLER";

  private final Map<String, List<Integer>> portsByListener = new LinkedHashMap<>();
  private final List<ServerProcess> brokers = new ArrayList<>();

  /** Starts one broker. */
  public static KafkaCluster start(Path directory) throws IOException {
    return createBuilder(directory).start();
  }

  public static KafkaCluster start(Path directory, int brokerCount) throws IOException {
    return createBuilder(directory).setBrokerCount(brokerCount).start();
  }

  public static Builder createBuilder(Path directory) {
    return new Builder(directory.toAbsolutePath());
  }

  /** The settings of a cluster. */
  public static final class Builder {
    private final Path directory;
    private final Map<String, String> protocolsByListener = new LinkedHashMap<>();
    private final Map<String, String> properties = new LinkedHashMap<>();
    private final Map<Integer, Map<String, String>> propertiesByBroker = new LinkedHashMap<>();
    private List<String> jvmOptions = List.of("-Xmx1g", "-XX:+UseSerialGC");
    private int brokerCount = 1;
    private int firstPort;
    private String advertisedHost = "127.0.0.1";

    private Builder(Path directory) {
      this.directory = directory;
      protocolsByListener.put(CLIENT_LISTENER, "PLAINTEXT");
      protocolsByListener.put(CONTROLLER_LISTENER, "PLAINTEXT");
    }

    public Builder setBrokerCount(int brokerCount) {
      if (brokerCount < 1) {
        throw new IllegalArgumentException("brokerCount=" + brokerCount + " must be at least 1");
      }
      this.brokerCount = brokerCount;
      return this;
    }

    /** Makes broker {@code i} serve plaintext clients on {@code firstPort + i}. */
    public Builder setFirstPort(int firstPort) {
      this.firstPort = firstPort;
      return this;
    }

    /** Sets the host at which brokers tell clients to reach them. */
    public Builder setAdvertisedHost(String advertisedHost) {
      this.advertisedHost = advertisedHost;
      return this;
    }

    /** Adds a listener on a free port; {@code securityProtocol} is, for example, SASL_SSL. */
    public Builder addListener(String listenerName, String securityProtocol) {
      protocolsByListener.put(listenerName, securityProtocol);
      return this;
    }

    /** Adds or overrides broker properties. */
    public Builder addProperties(Map<String, String> brokerProperties) {
      properties.putAll(brokerProperties);
      return this;
    }

    /** Adds or overrides properties of the broker {@code brokerIndex} alone. */
    public Builder addBrokerProperties(int brokerIndex, Map<String, String> brokerProperties) {
      propertiesByBroker
          .computeIfAbsent(brokerIndex, _ -> new LinkedHashMap<>())
          .putAll(brokerProperties);
      return this;
    }

    /** Replaces the default heap size and garbage collector of each broker. */
    public Builder setJvmOptions(List<String> jvmOptions) {
      this.jvmOptions = List.copyOf(jvmOptions);
      return this;
    }

    /** Starts the brokers and returns when all of them serve clients. */
    public KafkaCluster start() throws IOException {
      return new KafkaCluster(this);
    }
  }

  private KafkaCluster(Builder builder) throws IOException {
    Files.createDirectories(builder.directory);
    for (String listener : builder.protocolsByListener.keySet()) {
      boolean isFixed = builder.firstPort != 0 && listener.equals(CLIENT_LISTENER);
      List<Integer> ports = new ArrayList<>();
      for (int index = 0; index < builder.brokerCount; index++) {
        ports.add(isFixed ? builder.firstPort + index : Ports.findFreePort());
      }
      portsByListener.put(listener, ports);
    }
    List<String> jvmOptions = new ArrayList<>(builder.jvmOptions);
    String clusterId = readOrCreateClusterId(builder.directory.resolve("cluster-id"));
    jvmOptions.add("-D" + KafkaBrokerMain.CLUSTER_ID_PROPERTY + "=" + clusterId);
    for (int index = 0; index < builder.brokerCount; index++) {
      Path dataDirectory = builder.directory.resolve("broker-" + index);
      Path configFile =
          ConfigFiles.writeProperties(
              builder.directory.resolve("broker-" + index + ".properties"),
              buildProperties(builder, index, dataDirectory));
      brokers.add(
          new ServerProcess(
              builder.directory.resolve("broker-" + index + ".log"),
              dataDirectory,
              Executables.buildJavaCommand(
                  jvmOptions, "dev.weir.servers.KafkaBrokerMain", configFile),
              Map.of(),
              () -> {},
              process -> process.readLog().contains("Kafka Server started")));
    }
    ServerProcess.startAll(brokers);
  }

  /** Returns the addresses of the plaintext listeners, separated by commas. */
  public String getBootstrapServers() {
    return getBootstrapServers(CLIENT_LISTENER);
  }

  /** Returns the addresses of a listener given to {@link Builder#addListener}. */
  public String getBootstrapServers(String listenerName) {
    return getPorts(listenerName).stream().map(port -> "127.0.0.1:" + port).collect(joining(","));
  }

  /** Returns the broker whose Kafka node id is {@code brokerIndex}. */
  public ServerProcess getBroker(int brokerIndex) {
    return brokers.get(brokerIndex);
  }

  public int getBrokerCount() {
    return brokers.size();
  }

  @Override
  public void close() {
    brokers.forEach(ServerProcess::kill);
  }

  private Map<String, String> buildProperties(Builder builder, int index, Path dataDirectory) {
    int replicaCount = Math.min(3, builder.brokerCount);
    int minInSyncCount = replicaCount == 3 ? 2 : 1;
    Map<String, String> properties = new LinkedHashMap<>();
    properties.put("process.roles", "broker,controller");
    properties.put("node.id", Integer.toString(index));
    properties.put("log.dirs", dataDirectory.toString());
    properties.put(
        "controller.quorum.voters",
        IntStream.range(0, builder.brokerCount)
            .mapToObj(id -> id + "@127.0.0.1:" + getPorts(CONTROLLER_LISTENER).get(id))
            .collect(joining(",")));
    properties.put(
        "listeners",
        portsByListener.keySet().stream()
            .map(name -> name + "://127.0.0.1:" + getPorts(name).get(index))
            .collect(joining(",")));
    properties.put(
        "advertised.listeners",
        portsByListener.keySet().stream()
            .map(name -> name + "://" + builder.advertisedHost + ":" + getPorts(name).get(index))
            .collect(joining(",")));
    properties.put(
        "listener.security.protocol.map",
        builder.protocolsByListener.entrySet().stream()
            .map(entry -> entry.getKey() + ":" + entry.getValue())
            .collect(joining(",")));
    properties.put("controller.listener.names", CONTROLLER_LISTENER);
    properties.put("inter.broker.listener.name", CLIENT_LISTENER);
    properties.put("default.replication.factor", Integer.toString(replicaCount));
    properties.put("min.insync.replicas", Integer.toString(minInSyncCount));
    properties.put("offsets.topic.replication.factor", Integer.toString(replicaCount));
    properties.put("offsets.topic.num.partitions", "4");
    properties.put("transaction.state.log.replication.factor", Integer.toString(replicaCount));
    properties.put("transaction.state.log.min.isr", Integer.toString(minInSyncCount));
    properties.put("transaction.state.log.num.partitions", "4");
    properties.put("group.initial.rebalance.delay.ms", "0");
    properties.put("log.retention.ms", "-1");
    properties.put("socket.send.buffer.bytes", "-1");
    properties.put("socket.receive.buffer.bytes", "-1");
    properties.putAll(builder.properties);
    properties.putAll(builder.propertiesByBroker.getOrDefault(index, Map.of()));
    return properties;
  }

  private List<Integer> getPorts(String listenerName) {
    List<Integer> ports = portsByListener.get(listenerName);
    if (ports == null) {
      throw new IllegalArgumentException(
          "listenerName=" + listenerName + " is not one of " + portsByListener.keySet());
    }
    return ports;
  }

  private static String readOrCreateClusterId(Path file) throws IOException {
    if (!Files.exists(file) || Files.size(file) == 0) {
      byte[] id = new byte[16];
      new SecureRandom().nextBytes(id);
      id[0] &= 0x7f; // Kafka avoids ids whose text starts with a dash.
      Files.writeString(file, Base64.getUrlEncoder().withoutPadding().encodeToString(id));
    }
    return Files.readString(file);
  }
}
