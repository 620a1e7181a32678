package dev.weir.cli.chaos.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.weir.servers.KafkaCluster;
import dev.weir.servers.MinioServer;
import dev.weir.servers.PostgresServer;
import dev.weir.servers.ServerProcess;
import dev.weir.servers.ZooKeeperEnsemble;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The servers that a cluster depends on. */
public final class Servers implements AutoCloseable {
  public static final String KAFKA = "kafka";
  public static final String ZOOKEEPER = "zookeeper";
  public static final String MINIO = "minio";
  public static final String POSTGRESQL = "postgresql";

  /** These shorten a broker's failover and its log recovery after SIGKILL. */
  private static final Map<String, String> BROKER_PROPERTIES =
      Map.of(
          "log.segment.bytes", Integer.toString(32 << 20),
          "log.flush.offset.checkpoint.interval.ms", "5000",
          "broker.heartbeat.interval.ms", "1000",
          "broker.session.timeout.ms", "6000",
          "auto.create.topics.enable", "false");

  private final ZooKeeperEnsemble zookeeper;
  private final MinioServer minio;
  private final KafkaCluster kafka;
  private final @Nullable PostgresServer postgres;
  private final Path icebergConfigFile;

  /** Starts {@code replicaCount} servers each of Kafka and ZooKeeper. */
  Servers(Path directory, int replicaCount, boolean hasPostgres) throws IOException {
    zookeeper = ZooKeeperEnsemble.start(directory.resolve(ZOOKEEPER), replicaCount);
    minio = MinioServer.start(Files.createDirectories(directory.resolve(MINIO)));
    kafka =
        KafkaCluster.createBuilder(directory.resolve(KAFKA))
            .setBrokerCount(replicaCount)
            .setAdvertisedHost(ProxyNetwork.HOST)
            .addProperties(BROKER_PROPERTIES)
            .setJvmOptions(
                List.of("-Xmx1g", "-XX:+UseSerialGC", formatTemporaryDirectoryOption(directory)))
            .start();
    postgres = hasPostgres ? PostgresServer.start() : null;
    icebergConfigFile = directory.resolve("iceberg.properties");
    if (postgres != null) {
      Map<String, String> environment = minio.getClientEnvironment();
      Files.write(
          icebergConfigFile,
          List.of(
              "jdbc.password=" + postgres.getPassword(),
              "s3.endpoint=" + replaceHost(minio.getEndpoint().toString()),
              "s3.access-key-id=" + environment.get("AWS_ACCESS_KEY_ID"),
              "s3.secret-access-key=" + environment.get("AWS_SECRET_ACCESS_KEY")));
    }
  }

  public ZooKeeperEnsemble getZooKeeper() {
    return zookeeper;
  }

  public MinioServer getMinio() {
    return minio;
  }

  public PostgresServer getPostgres() {
    return Objects.requireNonNull(postgres, "PostgreSQL was not started");
  }

  /** Returns the processes of each of {@link #KAFKA}, {@link #ZOOKEEPER} and so on. */
  public Map<String, List<ServerProcess>> listProcesses() {
    Map<String, List<ServerProcess>> processes = new TreeMap<>();
    processes.put(
        KAFKA, IntStream.range(0, kafka.getBrokerCount()).mapToObj(kafka::getBroker).toList());
    processes.put(
        ZOOKEEPER,
        IntStream.range(0, zookeeper.getServerCount()).mapToObj(zookeeper::getServer).toList());
    processes.put(MINIO, List.of(minio.getProcess()));
    if (postgres != null) processes.put(POSTGRESQL, List.of(postgres.getProcess()));
    return processes;
  }

  public String getKafkaLocation(String topic) {
    return "kafka://%s/%s".formatted(replaceHost(kafka.getBootstrapServers()), topic);
  }

  public String getPostgresLocation(String schema) {
    return "postgresql://%s@%s:%d/postgres?schema=%s"
        .formatted(getPostgres().getUser(), ProxyNetwork.HOST, getPostgres().getPort(), schema);
  }

  /** Returns an output whose catalog is in PostgreSQL, and whose tables are on MinIO. */
  public String getIcebergLocation(String namespace) {
    return "iceberg://%s?catalog=%s&warehouse=s3://%s/warehouse&partition=usage.window_start&commit_interval=2s&config=%s"
        .formatted(
            namespace,
            getPostgresLocation("public"),
            MinioServer.BUCKET,
            URLEncoder.encode(icebergConfigFile.toString(), UTF_8).replace("+", "%20"));
  }

  /** A killed JVM leaves the native libraries behind that it has unpacked. */
  static String formatTemporaryDirectoryOption(Path directory) {
    return "-Djava.io.tmpdir=" + directory;
  }

  String getZooKeeperAddress() {
    return replaceHost(zookeeper.getConnectString());
  }

  public Map<String, String> getClientEnvironment() {
    Map<String, String> environment = new HashMap<>(minio.getClientEnvironment());
    String endpoint = replaceHost(minio.getEndpoint().toString());
    // All three are set, so that none of the user's values selects another server.
    for (String name : List.of("AWS_ENDPOINT_URL", "AWS_ENDPOINT_URL_S3", "WEIR_S3_ENDPOINTS")) {
      environment.put(name, endpoint);
    }
    if (postgres != null) environment.put("PGPASSWORD", postgres.getPassword());
    return environment;
  }

  Map<Integer, String> listNamesByPort() {
    Map<Integer, String> names = new HashMap<>();
    Map.of(KAFKA, kafka.getBootstrapServers(), ZOOKEEPER, zookeeper.getConnectString())
        .forEach(
            (name, addresses) -> {
              for (String address : addresses.split(",", -1)) {
                names.put(Integer.valueOf(address.substring(address.indexOf(':') + 1)), name);
              }
            });
    names.put(minio.getEndpoint().getPort(), MINIO);
    if (postgres != null) names.put(postgres.getPort(), POSTGRESQL);
    return names;
  }

  @Override
  public void close() throws IOException {
    kafka.close();
    minio.close();
    zookeeper.close();
    if (postgres != null) postgres.close();
  }

  private static String replaceHost(String addresses) {
    return addresses.replace("127.0.0.1", ProxyNetwork.HOST);
  }
}
