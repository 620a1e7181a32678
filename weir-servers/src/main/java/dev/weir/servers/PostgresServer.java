package dev.weir.servers;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Collectors;

/**
 * A PostgreSQL server with password authentication and the database {@code postgres}.
 *
 * <p>PostgreSQL refuses to run as root, so under root it runs as {@code nobody}. That user cannot
 * enter a caller's private directory; the server therefore owns a temporary directory, which {@link
 * #close} deletes.
 */
public final class PostgresServer implements AutoCloseable {
  private static final String USER = "weir";
  private static final int NOBODY_ID = 65534;

  private final String password = UUID.randomUUID().toString();
  private final int port = Ports.findFreePort();
  private final Path binDirectory;
  private final Path directory;
  private final Path dataDirectory;
  private final boolean isRoot;
  private final ServerProcess process;

  public static PostgresServer start() throws IOException {
    return start(Map.of());
  }

  /** Starts a server with additional {@code postgresql.conf} settings. */
  public static PostgresServer start(Map<String, String> settings) throws IOException {
    return new PostgresServer(settings);
  }

  private PostgresServer(Map<String, String> settings) throws IOException {
    binDirectory = Executables.findProgram("postgresql", "initdb").toRealPath().resolveSibling("");
    directory = Files.createTempDirectory("weir-postgres-");
    dataDirectory = directory.resolve("data");
    isRoot = Files.getAttribute(directory, "unix:uid").equals(0);
    List<String> command = buildCommand("postgres", "-D", dataDirectory.toString());
    command.addAll(List.of("-h", "127.0.0.1", "-p", Integer.toString(port), "-k", ""));
    // Shared memory in files disappears with the directory, even after SIGKILL.
    command.addAll(List.of("-c", "dynamic_shared_memory_type=mmap"));
    settings.forEach((name, value) -> command.addAll(List.of("-c", name + "=" + value)));
    process =
        new ServerProcess(
            directory.resolve("postgres.log"),
            dataDirectory,
            command,
            Map.of("LC_ALL", "C"),
            this::initializeData,
            server -> server.readLog().contains("ready to accept connections"));
    try {
      ServerProcess.startAll(List.of(process));
    } catch (IOException e) {
      Directories.deleteRecursively(directory);
      throw e;
    }
  }

  /** Changes a setting with ALTER SYSTEM, and reloads the configuration. */
  public void changeSetting(String name, String value) throws SQLException {
    try (Connection connection = DriverManager.getConnection(getJdbcUrl(), USER, password);
        Statement statement = connection.createStatement()) {
      statement.execute("ALTER SYSTEM SET %s = '%s'".formatted(name, value));
      statement.execute("SELECT pg_reload_conf()");
    }
  }

  /** Returns the JDBC URL, without credentials. */
  public String getJdbcUrl() {
    return "jdbc:postgresql://127.0.0.1:" + port + "/postgres";
  }

  public int getPort() {
    return port;
  }

  public String getUser() {
    return USER;
  }

  public String getPassword() {
    return password;
  }

  public ServerProcess getProcess() {
    return process;
  }

  /** Returns the statements that recreate the database's tables and rows through JDBC. */
  public String dumpDatabase() throws IOException {
    List<String> command = buildCommand("pg_dump", "--host=127.0.0.1", "--port=" + port);
    command.addAll(List.of("--username=" + USER, "--rows-per-insert=1000", "postgres"));
    return runProgram("pg_dump", command)
        .lines()
        .filter(line -> !line.isEmpty() && !line.matches("(--|\\\\|SET ).*")) // For psql only.
        .collect(Collectors.joining("\n"));
  }

  @Override
  public void close() throws IOException {
    if (process.isAlive()) {
      // Unlike SIGKILL, an immediate shutdown releases the System V shared memory segment.
      process.stopWithSignal("QUIT");
    }
    process.kill();
    Directories.deleteRecursively(directory);
  }

  private void initializeData() throws IOException {
    if (Files.exists(dataDirectory.resolve("PG_VERSION"))) {
      return;
    }
    Path passwordFile = Files.writeString(directory.resolve("password"), password);
    if (isRoot) {
      for (Path path : List.of(directory, dataDirectory, passwordFile)) {
        Files.setAttribute(path, "unix:uid", NOBODY_ID);
      }
    }
    List<String> command = buildCommand("initdb", "--pgdata=" + dataDirectory, "--no-sync");
    command.addAll(List.of("--username=" + USER, "--pwfile=" + passwordFile));
    command.addAll(List.of("--auth=scram-sha-256", "--encoding=UTF8", "--locale=C"));
    runProgram("initdb", command);
  }

  /** Returns the program's output. */
  private String runProgram(String name, List<String> command) throws IOException {
    ProcessBuilder builder =
        new ProcessBuilder(command).directory(directory.toFile()).redirectErrorStream(true);
    builder.environment().put("PGPASSWORD", password);
    Process program = builder.start();
    String output = new String(program.getInputStream().readAllBytes(), UTF_8);
    int exitCode = program.onExit().join().exitValue();
    if (exitCode != 0) {
      throw new IOException(name + " failed with exit code " + exitCode + ": " + output);
    }
    return output;
  }

  private List<String> buildCommand(String program, String... arguments) {
    List<String> command = new ArrayList<>();
    if (isRoot) {
      command.addAll(
          List.of("setpriv", "--reuid=" + NOBODY_ID, "--regid=" + NOBODY_ID, "--clear-groups"));
    }
    command.add(binDirectory.resolve(program).toString());
    command.addAll(List.of(arguments));
    return command;
  }
}
