package dev.weir.runtime.network;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

final class ReadTargetTest {
  private static final String PREFIX = "/api/v1/jobs/job/reads/total?key=";

  @Test
  void decodesKeyAsUtf8() {
    ReadTarget target = new ReadTarget(PREFIX + "M%C3%BCnchen%20%EF%BF%BD");
    assertThat(target.isRead()).isTrue();
    assertThat(target.parseCall().key()).isEqualTo("München \uFFFD");
  }

  @Test
  void refusesKeyThatIsNotUtf8() {
    assertThatThrownBy(() -> new ReadTarget(PREFIX + "M%FCnchen").parseCall())
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining("not UTF-8");
  }
}
