package dev.weir.connectors.kafka.sink.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.api.JobArguments;
import dev.weir.connectors.kafka.KafkaClientConfig;
import dev.weir.connectors.kafka.KafkaLocation;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.record.internal.CompressionType;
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
    SinkSettings settings = parseSettings(Map.of());

    assertThat(settings.choosePartitionCount(parallelism, brokerCount)).isEqualTo(expectedCount);
  }

  @ParameterizedTest(name = "flag={0} brokerCount={1} isRecompressed={2}")
  @CsvSource({
    "auto,1,false,LZ4",
    "auto,2,false,ZSTD",
    "auto,3,true,LZ4",
    "lz4,3,false,LZ4",
    "zstd,1,true,ZSTD"
  })
  void choosesZstdForBatchesThatBrokersReplicateUnchanged(
      String flag, int brokerCount, boolean isRecompressed, CompressionType expectedType) {
    List<OutputTopic> topics = List.of(new OutputTopic("rows", 1, 1 << 20, isRecompressed));

    assertThat(
            parseSettings(Map.of("kafka-compression", flag))
                .chooseCompression(brokerCount, topics)
                .type())
        .isEqualTo(expectedType);
  }

  private static SinkSettings parseSettings(Map<String, String> flags) {
    return SinkSettings.parseSettings(
        KafkaLocation.parseLocation("kafka://localhost:9092/output"),
        KafkaClientConfig.EMPTY,
        new JobArguments(flags));
  }
}
