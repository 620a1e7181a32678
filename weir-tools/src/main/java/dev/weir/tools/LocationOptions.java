package dev.weir.tools;

import dev.weir.api.ConfigurationException;
import dev.weir.tools.io.OutputReader;
import dev.weir.tools.io.SinkOutput;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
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
      paramLabel = "[STREAM=]LOCATION",
      description = "The job's --output. For weir verify, it may be repeated.")
  private List<String> outputs = new ArrayList<>();

  @Option(names = "--kafka-config", paramLabel = "FILE", description = "Kafka client properties.")
  @Nullable Path kafkaConfigFile;

  /** Returns the default sink first, if there is one. */
  List<SinkOutput> openOutputs() throws IOException {
    List<SinkOutput> sinks = new ArrayList<>();
    for (var sink : SinkOutput.parseLocations(outputs).entrySet())
      sinks.add(
          new SinkOutput(OutputReader.openOutput(sink.getKey(), kafkaConfigFile), sink.getValue()));
    return sinks;
  }

  OutputReader openOutput() throws IOException {
    if (SinkOutput.parseLocations(outputs).size() > 1)
      throw new ConfigurationException(
          "This command takes one --output location; run it for each sink");
    return openOutputs().getFirst().reader();
  }
}
