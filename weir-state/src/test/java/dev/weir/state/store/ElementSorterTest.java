package dev.weir.state.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.state.table.TemporaryFile;
import dev.weir.state.table.TemporaryFile.AccessException;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ElementSorterTest {
  private static final int ELEMENT_COUNT = 3;
  private static final int FILE_BYTES = ELEMENT_COUNT * (ElementSorter.HEADER_BYTES + 1);

  @TempDir Path directory;

  @Test
  void detectsEachDamagedByte() throws IOException, AccessException {
    for (int offset = 0; offset < FILE_BYTES; offset++) {
      try (RandomAccessFile handle =
              new RandomAccessFile(directory.resolve("file-" + offset).toFile(), "rw");
          TemporaryFile file = new TemporaryFile(handle, () -> {})) {
        ElementSorter sorter = new ElementSorter(file, FILE_BYTES);
        for (int index = ELEMENT_COUNT - 1; index >= 0; index--)
          sorter.addElement(index, new byte[] {(byte) index}, 0, 1);
        sorter.writeSegment();
        handle.seek(offset);
        int storedByte = handle.read();
        handle.seek(offset);
        handle.write(storedByte ^ 0x81);

        assertThatThrownBy(
                () -> {
                  sorter.beginMerge();
                  for (int index = 0; index < ELEMENT_COUNT; index++)
                    assertThat(sorter.readNextValue().readByte()).isEqualTo((byte) index);
                })
            .as("offset=%d", offset)
            .isInstanceOf(AccessException.class);
      }
    }
  }
}
