package dev.weir.connectors.file;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.api.source.InputFormat;
import dev.weir.api.source.PartitionPosition;
import dev.weir.api.source.Source;
import dev.weir.api.source.SourceReader;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class CsvHeaderRestoreTest {
  record Charge(long cents) {}

  record Text(String text) {}

  /** 6e56040 saved the position of the record {@code text,} as that of a header. */
  @ParameterizedTest
  @ValueSource(strings = {"text,note\na,x\n", "text,note\nnote,text\ntext,note\n"})
  void refusesRecordThatWasSavedAsHeader(String prefix, @TempDir Path directory)
      throws IOException {
    Path file = SourceDriver.writeFile(directory.resolve("a.csv"), prefix + "text,\nb,x\n");
    Source<String> source =
        new FileSource<>(
            file,
            InputFormat.forRecord(Text.class).mapMessages(message -> message.getValue().text()));
    FilePosition saved =
        new FilePosition(
            "a.csv",
            FileFingerprint.computeFingerprint(file),
            prefix.length() + 6,
            prefix.length());
    assertThatThrownBy(
            () ->
                SourceDriver.readRemainder(
                    source, new PartitionPosition(0, 1, false, saved.formatDetails())))
        .hasMessageContaining("took a record for a header");
  }

  @ParameterizedTest
  @ValueSource(strings = {"a.csv", "a.csv.gz"})
  void restoresHeaderThatFollowsSwappedHeader(String fileName, @TempDir Path directory)
      throws IOException {
    Source<String> source =
        new FileSource<>(
            SourceDriver.writeFile(
                directory.resolve(fileName), "cents,note\ncomment,cents\ncents,remark\n5,a\n6,b\n"),
            InputFormat.forRecord(Charge.class)
                .mapMessages(message -> String.valueOf(message.getValue().cents())));
    try (SourceReader<String> reader =
        source.openReader(source.discoverPartitions(List.of()), () -> {})) {
      reader.readRecords(0, 1, new SourceDriver.RecordList(() -> true));
      assertThat(SourceDriver.readRemainder(source, reader.getPosition(0))).containsExactly("1:6");
    }
  }
}
