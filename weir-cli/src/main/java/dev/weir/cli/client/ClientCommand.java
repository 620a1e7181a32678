package dev.weir.cli.client;

import dev.weir.cli.http.ApiClient;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Mixin;

/** A command that operates a cluster and prints its result as text or as JSON. */
abstract class ClientCommand implements Callable<Integer> {
  @Mixin final ClusterOptions cluster = new ClusterOptions();
  @Mixin private final OutputOptions output = new OutputOptions();

  abstract Result runCommand(ApiClient client) throws IOException, InterruptedException;

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (ApiClient client = cluster.connectClient()) {
      output.printResult(runCommand(client));
    }
    return 0;
  }
}
