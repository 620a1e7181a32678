package dev.weir.runtime.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.state.storage.ObjectNotFoundException;
import java.io.UncheckedIOException;
import org.junit.jupiter.api.Test;

class MissingObjectFailureTest {
  @Test
  void recursWhicheverRecordNeedsTheObject() {
    Throwable thrown = new UncheckedIOException(new ObjectNotFoundException("data/table"));
    Failure failure = Failure.classifyOperatorFailure("partition=0 offset=5", thrown);

    assertThat(failure).isEqualTo(Failure.classifyOperatorFailure("partition=1 offset=7", thrown));
    assertThat(failure.message()).contains("data/table", "Restore the object");
    assertThat(failure.haltCount()).isGreaterThan(1);
  }
}
