package dev.weir.servers;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** A PgBouncer in transaction mode, which gives successive transactions different backends. */
public final class PgBouncerServer implements AutoCloseable {
  private final int port = Ports.findFreePort();
  private final Path directory = Files.createTempDirectory("weir-pgbouncer-");
  private final ServerProcess process;

  /** Only Debian packages it, so a machine without root may lack it. */
  public static boolean isInstalled() {
    try {
      var _ = Executables.findProgram("pgbouncer", "pgbouncer");
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  public PgBouncerServer(PostgresServer server) throws IOException {
    Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwxr-xr-x"));
    Path users =
        Files.writeString(
            directory.resolve("users"),
            "\"%s\" \"%s\"%n".formatted(server.getUser(), server.getPassword()));
    Path settings =
        Files.writeString(
            directory.resolve("pgbouncer.ini"),
            """
            [databases]
            postgres = host=127.0.0.1 port=%d
            [pgbouncer]
            listen_addr = 127.0.0.1
            listen_port = %d
            unix_socket_dir =
            auth_type = scram-sha-256
            auth_file = %s
            pool_mode = transaction
            server_round_robin = 1
            ignore_startup_parameters = extra_float_digits
            """
                .formatted(server.getPort(), port, users));
    List<String> command =
        new ArrayList<>(List.of(Executables.findProgram("pgbouncer", "pgbouncer").toString()));
    if (Files.getAttribute(directory, "unix:uid").equals(0)) command.add("--user=nobody");
    command.add(settings.toString());
    process =
        new ServerProcess(
            directory.resolve("pgbouncer.log"),
            directory.resolve("data"),
            command,
            Map.of(),
            () -> {},
            pooler -> pooler.readLog().contains("process up"));
    ServerProcess.startAll(List.of(process));
  }

  public int getPort() {
    return port;
  }

  @Override
  public void close() throws IOException {
    process.close();
    Directories.deleteRecursively(directory);
  }
}
