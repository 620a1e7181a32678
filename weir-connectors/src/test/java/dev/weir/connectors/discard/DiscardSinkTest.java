package dev.weir.connectors.discard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.api.Connectors;
import dev.weir.api.JobArguments;
import dev.weir.api.sink.ChunkEncoder;
import dev.weir.api.sink.OutputSchema;
import dev.weir.api.sink.RowFormat;
import dev.weir.api.sink.Sink;
import dev.weir.connectors.FencingContract;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DiscardSinkTest extends FencingContract {
  @TempDir Path directory;

  @Override
  protected Sink createSink() {
    String location = "discard://" + directory.resolve("commit.json");
    return Connectors.createSink(new JobArguments(Map.of("output", location)), "output");
  }

  @Override
  protected void assertVisibleRows(long lastCheckpoint) {
    assertThat(directory.toFile().list())
        .containsExactlyInAnyOrder("commit.json", ".commit.json.staging");
  }

  @Test
  void readsNoColumn() {
    List<String> encodedRows = new ArrayList<>();
    RowFormat<String> format = new RowFormat<String>().withBoolean("value", encodedRows::add);
    ChunkEncoder<String> encoder =
        sink.createEncoder(new OutputSchema<>("events", format, List.of(), false), 1);
    encoder.appendRow("row");
    assertThat(encoder.finishChunk()).isEmpty();
    assertThat(encodedRows).isEmpty();
  }
}
