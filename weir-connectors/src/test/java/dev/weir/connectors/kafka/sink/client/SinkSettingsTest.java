package dev.weir.connectors.kafka.sink.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.api.JobArguments;
import dev.weir.connectors.kafka.KafkaClientConfig;
import dev.weir.connectors.kafka.KafkaLocation;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SinkSettingsTest {
  @ParameterizedTest(name = "parallelism={0} brokerCount={1}")
  @CsvSource({
    "1,12,4",
    "6,1,6",
    "16,3,8",
    "512,12,36",
    "32,12,24",
    "24,48,24",
    "512,40,120",
    "4096,500,1000"
  })
  void choosesEqualPartitionCountForEachBroker(
      int parallelism, int brokerCount, int expectedCount) {
    SinkSettings settings =
        SinkSettings.parseSettings(
            KafkaLocation.parseLocation("kafka://localhost:9092/output"),
            KafkaClientConfig.EMPTY,
            new JobArguments(Map.of()));

    assertThat(settings.choosePartitionCount(parallelism, brokerCount)).isEqualTo(expectedCount);
  }
}
