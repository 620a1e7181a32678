package dev.weir.cli.client;

import dev.weir.api.ConfigurationException;
import dev.weir.cli.cluster.ClusterDirectory;
import dev.weir.cli.console.CommandException;
import dev.weir.cli.console.ExitCode;
import dev.weir.cli.http.ApiClient;
import dev.weir.cli.http.ApiTokens;
import dev.weir.client.StateClient;
import dev.weir.client.internal.Hosts;
import dev.weir.runtime.security.ClusterCredentials;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The flags that select a cluster. */
public final class ClusterOptions {
  @Option(
      names = "--cluster",
      paramLabel = "DIR",
      description = "The directory of a cluster on this machine.")
  private @Nullable Path clusterDirectory;

  @Option(
      names = "--coordinator",
      paramLabel = "URL",
      split = ",",
      description = "The HTTP addresses of a cluster's coordinators. Needs --credentials.")
  private List<URI> coordinatorUrls = new ArrayList<>();

  @Option(names = "--credentials", paramLabel = "DIR", description = "The cluster's credentials.")
  private @Nullable Path credentialsDirectory;

  @Option(
      names = "--leader-timeout",
      paramLabel = "DURATION",
      description = "How long to search for a leader. Default: 30s.")
  private Duration leaderTimeout = Duration.ofSeconds(30);

  public ApiClient connectClient() throws IOException {
    Path credentials = getCredentialsDirectory();
    if (clusterDirectory != null) {
      ClusterDirectory directory = new ClusterDirectory(clusterDirectory);
      directory.checkRunning();
      return directory.connectClient(leaderTimeout);
    }
    List<String> urls = coordinatorUrls.stream().map(ClusterOptions::checkUrl).toList();
    return new ApiClient(() -> urls, credentials, leaderTimeout);
  }

  /** Returns a client for the reads of {@code jobName}, which wait up to the leader timeout. */
  public StateClient connectStateClient(String jobName) throws IOException {
    Path credentials = getCredentialsDirectory();
    List<String> urls = coordinatorUrls.stream().map(ClusterOptions::checkUrl).toList();
    if (clusterDirectory != null) {
      ClusterDirectory directory = new ClusterDirectory(clusterDirectory);
      directory.checkRunning();
      urls = directory.findUrls();
    }
    if (urls.isEmpty()) throw new CommandException(ExitCode.UNAVAILABLE, "No coordinator runs");
    return new StateClient(
        urls.stream().map(URI::create).toList(),
        jobName,
        loadTokens().getReadToken(),
        credentials.resolve(ClusterCredentials.CA_FILE),
        leaderTimeout);
  }

  ApiTokens loadTokens() throws IOException {
    return new ApiTokens(ClusterCredentials.loadCredentials(getCredentialsDirectory()));
  }

  private Path getCredentialsDirectory() {
    if (clusterDirectory != null && coordinatorUrls.isEmpty() && credentialsDirectory == null) {
      return new ClusterDirectory(clusterDirectory).getCredentialsDirectory();
    }
    if (clusterDirectory == null && !coordinatorUrls.isEmpty() && credentialsDirectory != null) {
      return credentialsDirectory;
    }
    throw new ConfigurationException(
        "Select a cluster: pass either --cluster DIR, or --coordinator URL and --credentials DIR");
  }

  private static String checkUrl(URI url) {
    boolean isValid =
        url.getHost() != null
            && url.getUserInfo() == null
            && ("https".equals(url.getScheme())
                || ("http".equals(url.getScheme()) && Hosts.isLoopback(url.getHost())));
    if (!isValid) {
      throw new ConfigurationException(
          "Invalid --coordinator: expected https://HOST:PORT, or http://HOST:PORT for a loopback address");
    }
    return url.getScheme() + "://" + url.getRawAuthority();
  }
}
