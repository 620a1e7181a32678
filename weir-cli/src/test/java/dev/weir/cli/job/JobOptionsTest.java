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

  @Test
  void replacesARangeWithTheSameInstants() {
    Map<String, Boolean> saved = Map.of("2027-01-04T10:00:00Z..2027-01-04T12:00:00Z", false);
    String range = "2027-01-04T10:00:00.000Z..2027-01-04T13:00:00+01:00";

    assertThat(applyDecision(saved, range + "=accept")).isEqualTo(Map.of(range, true));
    assertThat(applyDecision(saved, range + "=reject")).isEqualTo(saved);
    assertThat(applyDecision(saved, range + "=unset")).isEmpty();
  }

  private static Map<String, Boolean> applyDecision(String decision) {
    return applyDecision(Map.of("refunds/00:01", false, "0:1", false), decision);
  }

  private static Map<String, Boolean> applyDecision(Map<String, Boolean> saved, String decision) {
    return CommandLine.populateCommand(new JobCommand(), "--on-clock-jump", decision)
        .options
        .overrideSettings(new JobSettings(1, 1000, 1, saved))
        .clockJumpDecisions();
  }
}
