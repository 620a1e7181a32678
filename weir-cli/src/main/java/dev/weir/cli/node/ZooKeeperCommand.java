package dev.weir.cli.node;

import dev.weir.cli.console.Ranges;
import dev.weir.runtime.metadata.EmbeddedZooKeeper;
import dev.weir.runtime.security.ClusterCredentials;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The metadata store of {@code weir cluster start}. */
@Command(hidden = true, description = "Run a single ZooKeeper server on loopback.")
public final class ZooKeeperCommand extends ServerCommand {
  @Option(names = "--directory", required = true, paramLabel = "DIR")
  private Path directory = Path.of("");

  @Option(names = "--port", required = true)
  private int port;

  @Override
  Object startServer(ClusterCredentials credentials, @Nullable PidFile pidFile) throws IOException {
    EmbeddedZooKeeper server =
        EmbeddedZooKeeper.startServer(directory, credentials, Ranges.checkPort("--port", port));
    LoggerFactory.getLogger(getClass()).info("ZooKeeper listens on {}", server.getConnectString());
    return server;
  }
}
