package dev.weir.runtime.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.state.storage.ObjectStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DirectoryObjectStoreTest extends ObjectStoreContract {
  @TempDir Path directory;

  @Override
  ObjectStore openEmptyStore() throws IOException {
    return ObjectStores.openStore(directory.resolve("store").toString());
  }

  @Test
  void deletesOnlyAbandonedTemporaryFiles() throws IOException {
    Path temporary = directory.resolve("store").resolve(DirectoryObjectStore.TEMPORARY_DIRECTORY);
    Path active = Files.createFile(temporary.resolve("active"));
    Path abandoned = Files.createFile(temporary.resolve("abandoned"));
    Files.setLastModifiedTime(
        abandoned,
        FileTime.from(Instant.now().minus(DirectoryObjectStore.ABANDONED_AGE.multipliedBy(2))));
    assertThat(openEmptyStore().listObjects("")).isEmpty();
    assertThat(active).exists();
    assertThat(abandoned).doesNotExist();
  }

  @Test
  void failsWhileRootIsMissing() throws IOException {
    Files.move(directory.resolve("store"), directory.resolve("unmounted"));
    assertThatThrownBy(() -> store.putObject("data/a", new byte[1]))
        .isInstanceOf(IOException.class);
    assertThatThrownBy(() -> store.listObjects("data/")).isInstanceOf(IOException.class);
    assertThatThrownBy(() -> store.getObject("data/a")).hasMessageContaining("is absent");
    Files.move(directory.resolve("unmounted"), directory.resolve("store"));
    store.putObject("data/a", new byte[1]);
    assertThat(store.listObjects("data/")).hasSize(1);
  }

  @Test
  void existingStoreUsesOnlyTheDirectoryThatHasItsMarker() throws IOException {
    Path root = directory.resolve("store");
    store.putObject("clusters/marker", new byte[1]);
    try (ObjectStore marked = ObjectStores.openExistingStore(root.toString(), "clusters/marker")) {
      Files.move(root, directory.resolve("unmounted"));
      assertThatThrownBy(() -> ObjectStores.openExistingStore(root.toString(), "clusters/marker"))
          .isInstanceOf(AbsentDirectoryException.class);
      assertThat(root).doesNotExist();

      ObjectStore other = openEmptyStore();
      assertThatThrownBy(() -> marked.putObject("data/a", new byte[1]))
          .isInstanceOf(AbsentDirectoryException.class);
      assertThat(other.listObjects("")).isEmpty();
    }
  }

  @Test
  void continuesInARestoredDirectoryWithoutItsTemporaryDirectory() throws IOException {
    Path root = directory.resolve("store");
    store.putObject("clusters/marker", new byte[1]);
    try (ObjectStore marked = ObjectStores.openExistingStore(root.toString(), "clusters/marker")) {
      Files.delete(root.resolve(DirectoryObjectStore.TEMPORARY_DIRECTORY));
      marked.putObject("data/a", new byte[] {7});
      assertThat(marked.getObject("data/a")).containsExactly(7);

      Files.delete(root.resolve(DirectoryObjectStore.TEMPORARY_DIRECTORY));
      marked.deleteObjects(List.of("data/a"));
      assertThat(marked.listObjects("data/")).isEmpty();
    }
  }

  @Test
  void refusesUnknownSchemeAndRegularFile() throws IOException {
    assertThatThrownBy(() -> ObjectStores.openStore("gs://bucket"))
        .hasMessageContaining("s3://bucket");
    Path file = Files.createFile(directory.resolve("file"));
    assertThatThrownBy(() -> ObjectStores.openStore(file.toString()))
        .hasMessageContaining("as the snapshot directory");
  }

  @Test
  void createsRootThatOnlyItsOwnerCanEnter(@TempDir Path parent) throws IOException {
    new DirectoryObjectStore(parent.resolve("new/root")).close();
    assertThat(
            PosixFilePermissions.toString(
                Files.getPosixFilePermissions(parent.resolve("new/root"))))
        .isEqualTo("rwx------");
  }
}
