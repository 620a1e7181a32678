package dev.weir.connectors.file;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.api.JobHaltedException;
import dev.weir.api.source.InputFormat;
import dev.weir.api.source.Source;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class AmbiguousRecordTest {
  sealed interface Payment {}

  record Charge(long cents) implements Payment {}

  record Refund(long cents, @Nullable String reason) implements Payment {}

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          a.jsonl | {"cents":5,"reason":"a"}~{"cents":2,"reason":null}
          a.csv   | cents,reason~5,a~2,
          """)
  void haltsWithPartitionAndOffset(String fileName, String lines, @TempDir Path directory)
      throws Exception {
    Path file = SourceDriver.writeFile(directory.resolve(fileName), lines.replace('~', '\n'));
    Source<String> source =
        new FileSource<>(
            file,
            InputFormat.forSealedInterface(Payment.class)
                .mapMessages(message -> message.getValue().toString()));
    assertThatThrownBy(
            () ->
                SourceDriver.readRemainder(source, source.discoverPartitions(List.of()).getFirst()))
        .isInstanceOf(JobHaltedException.class)
        .hasMessageContaining(
            fileName + " partition=0 offset=1: the record is valid as Charge and as Refund");
  }
}
