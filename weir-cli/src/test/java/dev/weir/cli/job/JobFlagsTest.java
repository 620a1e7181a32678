package dev.weir.cli.job;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.AlphaChars;
import net.jqwik.api.constraints.Chars;
import org.junit.jupiter.api.Test;

class JobFlagsTest {
  @Property(seed = "1", tries = 200)
  void parsesBothForms(
      @ForAll Map<@AlphaChars String, @Chars({'-', '=', ' ', '1'}) String> flags,
      @ForAll boolean isJoined) {
    List<String> arguments = new ArrayList<>();
    flags.forEach(
        (name, value) ->
            arguments.addAll(
                isJoined || value.startsWith("--")
                    ? List.of("--" + name + "=" + value)
                    : List.of("--" + name, value)));
    assertThat(JobFlags.parseFlags(arguments)).isEqualTo(flags);
  }

  @Test
  void treatsFlagWithoutValueAsTrue() {
    assertThat(JobFlags.parseFlags(List.of("--a", "--b", "-1", "--c")))
        .isEqualTo(Map.of("a", "true", "b", "-1", "c", "true"));
  }

  @Test
  void refusesRepeatedFlagAndStrayValue() {
    assertThatThrownBy(() -> JobFlags.parseFlags(List.of("--a=1", "--a=1")))
        .hasMessage("--a is given more than once");
    assertThatThrownBy(() -> JobFlags.parseFlags(List.of("--a=1", "b")))
        .hasMessageContaining("Unexpected argument 'b'");
  }
}
