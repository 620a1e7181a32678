package dev.weir.cli.node;

import dev.weir.cli.console.Ranges;
import dev.weir.cli.http.ApiRoutes;
import dev.weir.cli.http.ApiServer;
import dev.weir.cli.http.ApiTokens;
import dev.weir.runtime.concurrent.RetryingObjectStore;
import dev.weir.runtime.coordinator.Coordinator;
import dev.weir.runtime.coordinator.CoordinatorSettings;
import dev.weir.runtime.platform.Platform;
import dev.weir.runtime.security.ClusterCredentials;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code weir coordinator}. */
@Command(description = "Run a coordinator. One leads, and the others stand by.")
public final class CoordinatorCommand extends ServerCommand {
  private static final int DEFAULT_PORT = 7410;
  private static final int DEFAULT_HTTP_PORT = 7400;

  @Mixin private final NodeOptions node = new NodeOptions();

  @Option(
      names = "--http-port",
      paramLabel = "PORT",
      description = "The API and dashboard; HTTPS unless on loopback. Default: 7400.")
  private int httpPort = DEFAULT_HTTP_PORT;

  /** {@code weir cluster start} passes it if one directory has both stores. */
  @Option(names = "--self-contained", hidden = true)
  private boolean isSelfContained;

  @Override
  Object startServer(ClusterCredentials credentials, @Nullable PidFile pidFile)
      throws IOException, InterruptedException {
    Ranges.checkPort("--http-port", httpPort);
    Platform platform = node.openPlatform(credentials, DEFAULT_PORT, /* taskThreadCount= */ 1);
    String address = platform.transport().getAddress();
    ApiRoutes routes =
        new ApiRoutes(
            new RetryingObjectStore(platform.objects(), platform.scheduler()),
            node.getSnapshotLocation());
    ApiServer.Binding binding =
        new ApiServer.Binding(
            node.getBindHost(),
            NodeOptions.getAdvertisedHost(platform),
            httpPort,
            node.isLoopback() ? null : credentials.getTlsIdentity().createSslContext());
    String url = new ApiServer(binding, new ApiTokens(credentials), routes).getUrl();

    String name = node.getName(platform);
    Coordinator coordinator =
        new Coordinator(
            platform,
            new CoordinatorSettings(
                name,
                ProcessHandle.current().pid(),
                url,
                /* resumesJobs= */ true,
                isSelfContained,
                CoordinatorSettings.DEFAULT_MAX_REREAD_BYTES));
    coordinator.start();
    installShutdownHook(coordinator::shutDown);
    routes.attachControl(coordinator);
    if (pidFile != null) pidFile.writeUrl(url);
    LoggerFactory.getLogger(getClass())
        .info("The coordinator {} listens on {} and serves {}", name, address, url);
    return coordinator;
  }
}
