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
  @CsvSource({"1,12,4", "6,1,6", "16,3,8", "512,8,16", "512,12,32", "24,48,24", "512,48,64"})
  void choosesAboutTwoPartitionsForEachBroker(int parallelism, int brokerCount, int expectedCount) {
    SinkSettings settings =
        SinkSettings.parseSettings(
            KafkaLocation.parseLocation("kafka://localhost:9092/output"),
            KafkaClientConfig.EMPTY,
            new JobArguments(Map.of()));

    assertThat(settings.choosePartitionCount(parallelism, brokerCount)).isEqualTo(expectedCount);
  }
}
