package dev.weir.tools.io;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class KafkaOutputTest {
  @ParameterizedTest
  @ValueSource(strings = {"billing.topic=bills", "partitioner=murmur2&format=confluent-avro"})
  void refusesToReadRowsOfNamedTopicOrOtherFormat(String options) throws IOException {
    OutputReader output = OutputReader.openOutput("kafka://127.0.0.1:1/meter?" + options, null);

    assertThatThrownBy(() -> output.listSplits(List.of(), Set.of()))
        .hasMessageContaining("only as JSON, from the default topics");
  }
}
