package dev.weir.runtime.collection;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.runtime.checkpoint.CheckpointManifest;
import dev.weir.runtime.checkpoint.CheckpointRef;
import dev.weir.runtime.checkpoint.OperatorSnapshot;
import dev.weir.runtime.storage.DirectoryObjectStore;
import dev.weir.state.KeyGroups;
import dev.weir.state.StateHandle;
import dev.weir.state.storage.ObjectStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SavepointReferencesTest {
  @Test
  void releasesDeletedSavepointThatWasReadOnlyInPart(@TempDir Path directory) throws IOException {
    ObjectStore objects = new DirectoryObjectStore(directory);
    StateHandle handle =
        new StateHandle(KeyGroups.getRange(0, 1), "data/missing-root", 0, 10, 0, 0, 0);
    CheckpointManifest manifest =
        new CheckpointManifest(
            "job",
            5,
            null,
            null,
            List.of(),
            List.of(new OperatorSnapshot("count", 0, List.of(handle))),
            List.of());
    CheckpointRef savepoint = manifest.createRef("data/000000000005-e1-manifest", 0);
    objects.putObject(
        savepoint.manifestObject(), CheckpointManifest.FORMAT.encodeDocument(manifest));
    SavepointReferences references = new SavepointReferences(objects, Runnable::run);
    Set<String> releasedNames = new HashSet<>();
    references.updateSavepoints(List.of(savepoint), null, releasedNames);
    assertThat(references.getNames()).contains(savepoint.manifestObject());

    references.updateSavepoints(List.of(), null, releasedNames);

    assertThat(references.getNames()).isEmpty();
    assertThat(releasedNames).contains(savepoint.manifestObject());
  }
}
