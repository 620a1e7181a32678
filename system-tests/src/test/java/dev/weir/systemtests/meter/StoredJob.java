package dev.weir.systemtests.meter;

import static dev.weir.systemtests.meter.MeterCommands.countPublishedRecords;
import static dev.weir.systemtests.meter.MeterCommands.runWeir;
import static dev.weir.systemtests.meter.MeterCommands.startWeirWithEnvironment;

import dev.weir.servers.KafkaCluster;
import dev.weir.servers.PostgresServer;
import dev.weir.systemtests.meter.MeterCommands.WeirProcess;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;

/**
 * A meter job whose state, input, output and server data are all in one directory, so that it can
 * be archived and continued elsewhere.
 */
final class StoredJob implements AutoCloseable {
  enum Kind {
    /** From a file to a directory, with an unpublished checkpoint. */
    DIRECTORY,
    /** From a file to PostgreSQL, with an unpublished checkpoint. */
    POSTGRESQL,
    /** Like {@link #POSTGRESQL}, with several writers. */
    POSTGRESQL_WRITERS,
    /** From a file to Iceberg with a JDBC catalog, with an unpublished checkpoint. */
    ICEBERG,
    /** From Kafka to Kafka, with an unpublished checkpoint. */
    KAFKA,
    /** From Kafka to a directory, stopped with a savepoint. */
    SAVEPOINT;

    String getArchiveName() {
      return name().toLowerCase(Locale.ROOT).replace('_', '-') + ".zip";
    }

    boolean readsKafka() {
      return this == KAFKA || this == SAVEPOINT;
    }

    boolean usesPostgres() {
      return this == POSTGRESQL || this == POSTGRESQL_WRITERS || this == ICEBERG;
    }
  }

  /** Has one directory of archives for each set of format versions. */
  static final Path FIXTURE_DIRECTORY = Path.of("src", "test", "fixtures", "formats");

  static final Path CURRENT_FIXTURE_DIRECTORY = FIXTURE_DIRECTORY.resolve("current");

  /** The offsets of two heartbeats whose clock jumps halt the job, unless they are rejected. */
  static final int FIRST_HALT_OFFSET = 500;

  static final int SECOND_HALT_OFFSET = 1000;

  private static final String INPUT_TOPIC = "readings";
  private static final String FEEDER_LIMIT = "--feeder-limit-w=9000";

  private final Kind kind;
  private final Path directory;
  private KafkaCluster kafka;
  private PostgresServer postgres;
  private StoredObjects objects;
  private final Map<String, String> environment = new HashMap<>();

  /** Starts the job's servers, on the data that {@code directory} holds, if any. */
  StoredJob(Kind kind, Path directory) throws IOException, SQLException {
    this.kind = kind;
    this.directory = directory;
    if (kind.readsKafka()) kafka = KafkaCluster.start(directory.resolve("kafka"));
    if (kind.usesPostgres()) startPostgres();
    if (kind == Kind.ICEBERG) {
      // Iceberg's metadata has absolute locations, so a warehouse directory could not move.
      objects = new StoredObjects(directory, directory.resolve("minio"));
      environment.putAll(objects.getClientEnvironment());
    }
  }

  static String rejectClockJump(int offset) {
    return "--on-clock-jump=0:%d=reject".formatted(offset);
  }

  Path getReadingsFile() {
    return directory.resolve("readings.jsonl");
  }

  Path getStateDirectory() {
    return directory.resolve("state");
  }

  void produceRecords(List<String> lines) throws Exception {
    try (Producer<String, String> producer =
        new KafkaProducer<>(
            Map.of("bootstrap.servers", kafka.getBootstrapServers()),
            new StringSerializer(),
            new StringSerializer())) {
      // One at a time: a new topic may refuse the first batch and accept the second.
      for (String line : lines)
        producer.send(new ProducerRecord<>(INPUT_TOPIC, 0, null, line)).get();
    }
  }

  WeirProcess startJob(Object... flags) throws IOException {
    return startWeirWithEnvironment(
        environment, "run", "meter", listJobFlags(), "--directory", getStateDirectory(), flags);
  }

  /** Runs the job until it has published {@code recordCount} records, and then sends SIGTERM. */
  void runUntilPublished(int recordCount, Object... flags) throws Exception {
    try (WeirProcess job = startJob("--checkpoint-interval=200ms", flags)) {
      job.waitUntil(() -> countPublishedRecords(getOutput()) == recordCount);
      job.process().destroy();
      job.waitForExit().assertFailure("Stopped at checkpoint");
    }
  }

  void inspectState() throws Exception {
    runWeir("state", "inspect", "meter", "--directory", getStateDirectory()).assertSuccess();
  }

  void verifyOutput(Object... flags) throws Exception {
    try (WeirProcess verifier =
        startWeirWithEnvironment(environment, "verify", listJobFlags(), flags)) {
      verifier.waitForExit().assertSuccess();
    }
  }

  /** Ends the servers, and leaves their data in the directory. */
  @Override
  public void close() throws IOException {
    if (kafka != null) kafka.close();
    if (objects != null) objects.close();
    if (postgres == null) return;
    try (PostgresServer server = postgres) {
      Files.delete(getPasswordFile());
      Files.writeString(getDumpFile(), server.dumpDatabase());
    }
  }

  private void startPostgres() throws IOException, SQLException {
    postgres = PostgresServer.start();
    Files.writeString(getPasswordFile(), "*:*:*:*:" + postgres.getPassword());
    environment.put("PGPASSFILE", getPasswordFile().toString());
    if (!Files.exists(getDumpFile())) return;
    try (Connection connection =
            DriverManager.getConnection(
                postgres.getJdbcUrl(), postgres.getUser(), postgres.getPassword());
        Statement statement = connection.createStatement()) {
      statement.execute(Files.readString(getDumpFile()));
    }
  }

  private List<Object> listJobFlags() {
    List<Object> inputFlags =
        kind.readsKafka()
            ? List.of("--input", getKafkaLocation(INPUT_TOPIC), "--input-format=json")
            : List.of("--input", getReadingsFile());
    return List.of(inputFlags, "--output", getOutput(), FEEDER_LIMIT);
  }

  private String getOutput() {
    return switch (kind) {
      case DIRECTORY, SAVEPOINT -> directory.resolve("output").toString();
      case KAFKA -> getKafkaLocation("output");
      case POSTGRESQL -> getPostgresLocation();
      case POSTGRESQL_WRITERS -> getPostgresLocation() + "?writers=8";
      case ICEBERG ->
          "iceberg://meters?catalog=%s&warehouse=%s&commit_interval=200ms&shards=1"
              .formatted(getPostgresLocation(), StoredObjects.LOCATION);
    };
  }

  private String getPostgresLocation() {
    return "postgresql://%s@127.0.0.1:%d/postgres"
        .formatted(postgres.getUser(), postgres.getPort());
  }

  private String getKafkaLocation(String topic) {
    return "kafka://" + kafka.getBootstrapServers() + "/" + topic;
  }

  private Path getPasswordFile() {
    return directory.resolve("pgpass");
  }

  private Path getDumpFile() {
    return directory.resolve("postgresql.sql");
  }
}
