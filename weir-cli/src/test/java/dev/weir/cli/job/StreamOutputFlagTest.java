package dev.weir.cli.job;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.api.ConfigurationException;
import dev.weir.api.JobArguments;
import dev.weir.api.graph.JobGraph;
import dev.weir.meter.MeterJob;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class StreamOutputFlagTest {
  @Test
  void groupsStreamsByLocation() {
    JobGraph graph =
        buildGraph(
            "--output ./day=1 --output usage=/lake --output=rejected=/lake --output billing=./day=1");

    assertThat(graph.listSinks(List.of()))
        .extracting(sink -> sink.name() + sink.listStreamNames())
        .containsExactly("default[alarms, billing]", "rejected[rejected, usage]");
    assertThat(graph.listSinks(List.of("usage")).getLast().name()).isEqualTo("usage");
  }

  @ParameterizedTest
  @CsvSource({
    "--output a --output b, pass --output STREAM=LOCATION",
    "--output a --output billing=b --output billing=c, --output.billing is given more than once",
    "--output a --output bill=b, A sink is given for the stream bill",
    "--output billing=b, has no sink",
    "--output a --output billing=./a, Two sinks have the output",
    "--output a --max-sink-backlog 1, is not between 2 and"
  })
  void refusesInvalidOutputs(String arguments, String expectedMessage) {
    assertThatThrownBy(() -> buildGraph(arguments))
        .isInstanceOf(ConfigurationException.class)
        .hasMessageContaining(expectedMessage);
  }

  private static JobGraph buildGraph(String arguments) {
    return new MeterJob()
        .buildPipeline(
            new JobArguments(
                JobFlags.parseFlags(List.of(("--input readings " + arguments).split(" ")))))
        .buildGraph();
  }
}
