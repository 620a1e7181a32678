package dev.weir.runtime.imports;

import dev.weir.runtime.checkpoint.JobRecord;
import dev.weir.state.storage.ObjectStore;
import java.io.IOException;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Records the checkpoint whose export an import has read, so that an erasure finds the jobs that
 * start from the import. A marker's name holds all of its information. The methods block.
 *
 * @param objects the store below the import's prefix
 */
public record ExportMarkers(ObjectStore objects) {
  private static final String PREFIX = "exported-v1/";
  private static final Pattern NAME_PATTERN =
      Pattern.compile(PREFIX + "(?<id>[^/]+)/(?<checkpoint>\\d{1,18})\\..+");

  void storeMarker(JobRecord.Ancestor exported) throws IOException {
    var _ =
        objects.uploadObject(
            ImportObjects.createNames(PREFIX + exported.jobId() + "/" + exported.checkpoint()),
            new byte[1]);
  }

  public List<JobRecord.Ancestor> listAncestors() throws IOException {
    return objects.listObjects(PREFIX).stream()
        .map(object -> NAME_PATTERN.matcher(object.name()))
        .filter(Matcher::matches)
        .map(
            name ->
                new JobRecord.Ancestor(name.group("id"), Long.parseLong(name.group("checkpoint"))))
        .toList();
  }
}
