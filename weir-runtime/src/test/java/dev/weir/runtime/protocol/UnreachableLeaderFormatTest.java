package dev.weir.runtime.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;

/** Only a network partition writes this record, so no archived job has it. See docs/formats.md. */
class UnreachableLeaderFormatTest {
  @Test
  void readsVersion1() throws IOException {
    byte[] stored = "weir-unreachable 1 b77d2be4\n{\"term\":7}".getBytes(UTF_8);
    assertThat(UnreachableLeader.FORMAT.decodeDocument("key", stored).term()).isEqualTo(7);
  }
}
