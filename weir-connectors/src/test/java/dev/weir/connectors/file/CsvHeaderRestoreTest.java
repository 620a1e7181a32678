package dev.weir.connectors.file;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.api.source.InputFormat;
import dev.weir.api.source.Source;
import dev.weir.api.source.SourceReader;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class CsvHeaderRestoreTest {
  record Charge(long cents) {}

  @Test
  void restoresHeaderThatFollowsSwappedHeader(@TempDir Path directory) throws IOException {
    Source<String> source =
        new FileSource<>(
            SourceDriver.writeFile(
                directory.resolve("a.csv"), "cents,note\ncomment,cents\ncents,remark\n5,a\n6,b\n"),
            InputFormat.forRecord(Charge.class)
                .mapMessages(message -> String.valueOf(message.getValue().cents())));
    try (SourceReader<String> reader =
        source.openReader(source.discoverPartitions(List.of()), () -> {})) {
      reader.readRecords(0, 1, new SourceDriver.RecordList(() -> true));
      assertThat(SourceDriver.readRemainder(source, reader.getPosition(0))).containsExactly("1:6");
    }
  }
}
