package dev.weir.runtime.backup;

import dev.weir.runtime.checkpoint.CheckpointRef;
import dev.weir.runtime.checkpoint.DocumentFormat;
import dev.weir.runtime.checkpoint.JobRecord;
import java.util.List;
import java.util.Map;

/**
 * Completes one backup, so it is stored after all that it names. Names are relative to the {@link
 * BackupSet}.
 *
 * @param fingerprintsBySource from {@link dev.weir.api.source.Source#fingerprintPositions}
 */
public record BackupManifest(
    String jobId,
    CheckpointRef checkpoint,
    JobRecord.Configuration configuration,
    Map<String, List<String>> fingerprintsBySource) {
  public static final DocumentFormat<BackupManifest> FORMAT =
      new DocumentFormat<>("backup", 1, BackupManifest.class, /* maxPlainBytes= */ 32 << 10);
}
