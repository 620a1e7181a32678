package dev.weir.runtime.concurrent;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.api.JobHaltedException;
import dev.weir.runtime.platform.ThreadScheduler;
import dev.weir.state.storage.CorruptObjectException;
import java.io.IOException;
import java.util.Iterator;
import java.util.List;
import org.junit.jupiter.api.Test;

class DamagedResponseTest {
  @Test
  void haltsOnlyWhenTheSameObjectIsDamagedTwice() throws IOException {
    assertThat(readAfterDamage(List.of("first", "second"))).isEqualTo("intact");
    assertThatThrownBy(() -> readAfterDamage(List.of("first", "second", "first")))
        .isInstanceOf(JobHaltedException.class)
        .hasMessageContaining("The object first");
  }

  private static String readAfterDamage(List<String> damagedNames) throws IOException {
    Iterator<String> names = damagedNames.iterator();
    try (ThreadScheduler scheduler = new ThreadScheduler(1)) {
      return new Retrier(scheduler)
          .callUntilSuccess(
              "read",
              () -> {
                if (!names.hasNext()) return "intact";
                throw new CorruptObjectException(names.next(), "its checksum does not match");
              });
    }
  }
}
