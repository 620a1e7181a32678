package dev.weir.runtime.backup;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;

final class BackupTargetTest {
  @Test
  void variablesForBackupsHideAllOthersOfS3() {
    Map<String, String> shared = Map.of("AWS_SESSION_TOKEN", "first", "WEIR_S3_ENDPOINTS", "first");
    assertThat(BackupTarget.selectVariables(shared)).isEqualTo(shared);

    assertThat(
            BackupTarget.selectVariables(
                Map.of(
                    "AWS_SESSION_TOKEN", "first",
                    "WEIR_S3_ENDPOINTS", "first",
                    "WEIR_BACKUP_AWS_ENDPOINT_URL", "second",
                    "no_proxy", "both")))
        .containsEntry("AWS_ENDPOINT_URL", "second")
        .containsEntry("no_proxy", "both")
        .doesNotContainValue("first");
  }
}
