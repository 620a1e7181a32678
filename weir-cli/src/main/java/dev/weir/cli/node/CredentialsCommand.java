package dev.weir.cli.node;

import dev.weir.api.ConfigurationException;
import dev.weir.cli.http.ApiTokens;
import dev.weir.runtime.security.ClusterCredentials;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code weir credentials}. */
@Command(
    description = "Create a cluster's secret and certificate, or print an API token.",
    subcommands = {CredentialsCommand.Create.class, CredentialsCommand.Token.class})
public final class CredentialsCommand {
  @Command(name = "create", description = "Create credentials. Copy them to every machine.")
  static final class Create implements Callable<Integer> {
    @Option(
        names = "--directory",
        required = true,
        paramLabel = "DIR",
        description = "The directory to create.")
    private Path directory = Path.of("");

    @Option(
        names = "--host",
        split = ",",
        paramLabel = "NAME",
        description = "The host names of the coordinators and the ZooKeeper servers.")
    private List<String> hostNames = new ArrayList<>();

    @Override
    public Integer call() throws IOException {
      ClusterCredentials.createCredentials(directory, hostNames);
      System.out.printf(
          "Created credentials in %s. Whoever can read them can run code on the cluster.%n",
          directory);
      return 0;
    }
  }

  @Command(
      name = "token",
      description = "Print a bearer token: by default that for status and metrics.")
  static final class Token implements Callable<Integer> {
    @Option(
        names = "--directory",
        required = true,
        paramLabel = "DIR",
        description = "The credentials, such as CLUSTER/credentials.")
    private Path directory = Path.of("");

    @Option(names = "--operator", description = "Print the token that may change jobs instead.")
    private boolean isOperator;

    @Option(names = "--read", description = "Print the token for reads of state instead.")
    private boolean isReader;

    @Option(
        names = "--dashboard",
        description =
            "Print the token for a status with hot keys and the text of failures instead.")
    private boolean isDashboard;

    @Override
    public Integer call() throws IOException {
      if (Collections.frequency(List.of(isOperator, isReader, isDashboard), true) > 1)
        throw new ConfigurationException("Pass either --operator or --read or --dashboard");
      ApiTokens tokens = new ApiTokens(ClusterCredentials.loadCredentials(directory));
      if (isOperator) System.out.println(tokens.getOperatorToken());
      else if (isReader) System.out.println(tokens.getReadToken());
      else System.out.println(isDashboard ? tokens.getDashboardToken() : tokens.getViewerToken());
      return 0;
    }
  }
}
