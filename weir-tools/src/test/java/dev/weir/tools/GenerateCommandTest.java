package dev.weir.tools;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.weir.tools.io.InputReader;
import dev.weir.tools.io.Reading;
import dev.weir.tools.io.ReadingDecoder;
import dev.weir.tools.io.ValueFormat;
import dev.weir.tools.load.Schedule;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.internals.BuiltInPartitioner;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class GenerateCommandTest {
  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(strings = {"json", "csv"})
  void recordsDoNotDependOnThreadsShardsOrContinuation(String format) throws IOException {
    generateLoad("whole", "--format", format, "--rounds", 80, "--threads", 1);
    for (int shard = 0; shard < 2; shard++) {
      generateLoad("parts", "--format", format, "--rounds", 30, "--shard", shard, "--shards", 2);
      generateLoad(
          "parts",
          "--format",
          format,
          "--rounds",
          50,
          "--first-round",
          30,
          "--shard",
          shard,
          "--shards",
          2);
    }

    List<Reading> readings = readRecords("whole");
    assertThat(readRecords("parts")).isEqualTo(readings);
    assertThat(readings).hasSizeGreaterThan(300 * 80).contains(Reading.MALFORMED);
  }

  @Test
  void stormAppendsWholeSpanOfReturningMetersInOrder() throws IOException {
    generateLoad("calm", "--rounds", 12);
    generateLoad(
        "storm", "--rounds", 12, "--storm-round", 2, "--storm-rounds", 8, "--storm-span", "5m");

    List<Reading> calmReadings = readRecords("calm");
    List<Reading> stormReadings = new ArrayList<>(readRecords("storm"));
    stormReadings.removeAll(new HashSet<>(calmReadings));
    assertThat(stormReadings.size()).isCloseTo(300 * 8, withinPercentage(20));
    long start = Instant.parse(Schedule.DEFAULT_START).toEpochMilli();
    for (int index = 0; index < stormReadings.size(); index++) {
      Reading reading = stormReadings.get(index);
      assertThat(reading.meterId()).isEqualTo(stormReadings.get(index - index % 20).meterId());
      assertThat(reading.timestamp()).isEqualTo(start - (20 - index % 20) * 15_000L);
    }
  }

  @Test
  void sendsHeartbeatsToPartitionsWithoutMeters() throws IOException {
    generateLoad("load", "--rounds", 3, "--skew", 1);

    assertThat(readRecords("load"))
        .filteredOn(reading -> reading.isValid() && reading.isHeartbeat())
        .hasSize(4 * 3);
  }

  @Test
  void defaultPartitionerPlacesMetersAsKafkaProducerDoes() throws IOException {
    generateLoad("load", "--rounds", 1, "--default-partitioner");

    InputReader input =
        InputReader.openInput(
            directory.resolve("load").toString(),
            ValueFormat.PROTOBUF,
            new ReadingDecoder(List.of()),
            null,
            false);
    for (int partition = 0; partition < input.countPartitions(); partition++) {
      List<Integer> chosenPartitions = new ArrayList<>();
      input.scanPartition(
          partition,
          (reading, _) -> {
            byte[] key = Long.toString(reading.meterId()).getBytes(StandardCharsets.UTF_8);
            if (reading.isValid() && !reading.isHeartbeat())
              chosenPartitions.add(BuiltInPartitioner.partitionForKey(key, 5));
          });
      assertThat(chosenPartitions).isNotEmpty().containsOnly(partition);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"--partitions=5", "--partitions=64", "--format=csv"})
  void refusesToChangeExistingLoad(String flag) throws IOException {
    generateLoad("load", "--rounds", 1);
    List<Reading> readings = readRecords("load");

    CommandResult result =
        CommandResult.runCommand(
            new GenerateCommand(), "--output", directory.resolve("load"), "--rounds", 1, flag);

    assertThat(result.exitCode()).isNotZero();
    assertThat(result.output()).contains("exists; choose another --output");
    assertThat(directory.resolve("load").toFile().list()).hasSize(5);
    assertThat(readRecords("load")).isEqualTo(readings);
  }

  private void generateLoad(String name, Object... flags) {
    Stream<Object> commonFlags =
        Stream.of(
            "--output",
            directory.resolve(name),
            "--meters",
            300,
            "--partitions",
            5,
            "--dirty",
            0.1,
            "--late",
            0.05);
    CommandResult result =
        CommandResult.runCommand(
            new GenerateCommand(), Stream.concat(commonFlags, Stream.of(flags)).toArray());
    assertThat(result.exitCode()).as(result.output()).isZero();
  }

  private List<Reading> readRecords(String name) throws IOException {
    InputReader input =
        InputReader.openInput(
            directory.resolve(name).toString(),
            ValueFormat.PROTOBUF,
            new ReadingDecoder(List.of()),
            null,
            false);
    List<Reading> readings = new ArrayList<>();
    for (int partition = 0; partition < input.countPartitions(); partition++) {
      input.scanPartition(partition, (reading, _) -> readings.add(reading));
    }
    return readings;
  }
}
