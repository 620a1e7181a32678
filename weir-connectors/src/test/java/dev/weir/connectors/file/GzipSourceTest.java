package dev.weir.connectors.file;

import static dev.weir.connectors.file.SourceDriver.writeFile;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.api.source.InputFormat;
import dev.weir.api.source.InvalidRecordException;
import dev.weir.connectors.text.LineReader;
import dev.weir.connectors.text.TextFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class GzipSourceTest {
  private static final int QUOTE_COUNT = 40;
  private static final int LINES_PER_QUOTE = 1100;
  private static final String NOTE = "n".repeat(1000);

  record Note(long id, String note) {}

  @TempDir Path directory;

  /** Each quote stays open for more than the size of a record, until the next one. */
  @ParameterizedTest
  @ValueSource(strings = {"\"1,a", "1,\"a", "1,\"a,b"})
  void decompressesFileFewTimesDespiteUnclosedQuotes(String invalidLine) throws IOException {
    StringBuilder content = new StringBuilder("id,note\n");
    List<Long> expectedIds = new ArrayList<>();
    for (long id = 0; id < QUOTE_COUNT * LINES_PER_QUOTE; id++) {
      boolean isInvalid = id % LINES_PER_QUOTE == 0;
      content.append(isInvalid ? invalidLine : id + "," + NOTE).append('\n');
      expectedIds.add(isInvalid ? -1 : id);
    }
    Path path = writeFile(directory.resolve("a.csv.gz"), content);
    InputFile file = new InputFile(path, FileFingerprint.computeFingerprint(path), false);
    MeteredSource bytes = new MeteredSource(file.openBytes());
    TextFile<Note> text = file.openText(bytes, InputFormat.forRecord(Note.class));
    LineReader lines = new LineReader(bytes, text.getDataPosition());

    List<Long> ids = new ArrayList<>();
    while (true) {
      try {
        Note note = text.readRecord(lines);
        if (note == null) break;
        ids.add(note.id());
      } catch (InvalidRecordException _) {
        ids.add(-1L);
      }
    }
    bytes.releaseResources();

    assertThat(ids).isEqualTo(expectedIds);
    assertThat(Long.MAX_VALUE - bytes.getRemainingBytes()).isLessThan(9L * content.length());
  }
}
