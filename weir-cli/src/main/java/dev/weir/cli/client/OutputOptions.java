package dev.weir.cli.client;

import dev.weir.cli.http.ApiJson;
import picocli.CommandLine.Option;

/** The flag that selects a command's output format. */
public final class OutputOptions {
  @Option(names = "--json", description = "Print the result as one line of JSON.")
  private boolean isJson;

  public void printResult(Result result) {
    System.out.println(isJson ? ApiJson.formatJson(result.value()) : result.text());
  }
}
