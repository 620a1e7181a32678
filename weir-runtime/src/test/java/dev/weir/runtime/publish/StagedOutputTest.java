package dev.weir.runtime.publish;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.api.sink.Shard;
import dev.weir.runtime.checkpoint.StagedPart;
import dev.weir.runtime.concurrent.Retrier;
import dev.weir.runtime.platform.ThreadScheduler;
import dev.weir.runtime.storage.DirectoryObjectStore;
import dev.weir.state.storage.ObjectNames;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StagedOutputTest {
  @Test
  void readsFromStoreAfterLimitFallsBelowRetainedBytes(@TempDir Path directory) throws IOException {
    try (ThreadScheduler scheduler = new ThreadScheduler(1);
        DirectoryObjectStore objects = new DirectoryObjectStore(directory)) {
      StagedOutput output = new StagedOutput(objects, new Retrier(scheduler));
      byte[] rows = {1, 2, 3, 4};
      List<StagedPart> parts =
          output.uploadObject(
              ObjectNames.createName(1, 1, "rows"),
              List.of(new Chunk(new Shard("rows", 0), rows, 1)));
      StagedPart part = parts.getFirst();
      // A corrupt object shows which copy is read.
      Files.write(directory.resolve(part.object()), new byte[part.length()]);

      output.releaseCopiesAbove(part.length());
      assertThat(output.openChunks(parts).readChunk()).isEqualTo(rows);
      output.releaseCopiesAbove(part.length() - 1);
      assertThatThrownBy(output.openChunks(parts)::readChunk).hasMessageContaining("checksum");
    }
  }
}
