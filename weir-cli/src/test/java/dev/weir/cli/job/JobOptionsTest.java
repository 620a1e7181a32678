package dev.weir.cli.job;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.runtime.control.JobSettings;
import java.util.Map;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

final class JobOptionsTest {
  @Command
  private static final class JobCommand {
    @Mixin final JobOptions options = new JobOptions();
  }

  @Test
  void replacesEachSpellingOfASavedDecision() {
    assertThat(applyDecision("refunds/0:1=accept"))
        .isEqualTo(Map.of("refunds/0:1", true, "0:1", false));
  }

  @Test
  void keepsTheSavedSpellingOfARepeatedDecision() {
    assertThat(applyDecision("refunds/0:1=reject"))
        .isEqualTo(Map.of("refunds/00:01", false, "0:1", false));
  }

  @Test
  void unsetsASavedDecision() {
    assertThat(applyDecision("refunds/0:1=unset")).isEqualTo(Map.of("0:1", false));
  }

  private static Map<String, Boolean> applyDecision(String decision) {
    return CommandLine.populateCommand(new JobCommand(), "--on-clock-jump", decision)
        .options
        .overrideSettings(new JobSettings(1, 1000, 1, Map.of("refunds/00:01", false, "0:1", false)))
        .clockJumpDecisions();
  }
}
