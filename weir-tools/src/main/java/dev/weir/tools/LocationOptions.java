package dev.weir.tools;

import dev.weir.tools.io.OutputReader;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that locate the input and output of the job that a command checks. */
final class LocationOptions {
  @Option(
      names = "--input",
      required = true,
      paramLabel = "LOCATION",
      description = "The job's --input.")
  String input = "";

  @Option(
      names = "--output",
      required = true,
      paramLabel = "LOCATION",
      description = "The job's --output.")
  private String output = "";

  @Option(names = "--kafka-config", paramLabel = "FILE", description = "Kafka client properties.")
  @Nullable Path kafkaConfigFile;

  OutputReader openOutput() throws IOException {
    return OutputReader.openOutput(output, kafkaConfigFile);
  }
}
