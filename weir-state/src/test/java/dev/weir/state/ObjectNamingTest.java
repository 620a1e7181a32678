package dev.weir.state;

import static dev.weir.state.TestTask.createValue;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.state.storage.ContentObjects;
import dev.weir.state.storage.CorruptObjectException;
import dev.weir.state.storage.ObjectNames;
import dev.weir.state.storage.ObjectNotFoundException;
import dev.weir.state.storage.UploadNames;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** No name is written twice, which {@link MemoryObjectStore} checks. */
class ObjectNamingTest {
  private static final byte[] CONTENT = {1, 2, 3};
  private static final String NAME = "jars/" + ContentObjects.computeDigest(CONTENT) + ".jar";

  private final MemoryObjectStore objects = new MemoryObjectStore();
  private final AtomicInteger idCounter = new AtomicInteger();

  @Test
  void protectsLaterTriesOnlyOfAFirstName() {
    UploadNames names = new UploadNames("table");
    assertThat(List.of(names.get(), names.get())).containsExactly("table", "table-try2");
    assertThat(UploadNames.containsAnyTry(Set.of("table"), "table-try2")).isTrue();
    assertThat(UploadNames.containsAnyTry(Set.of("table-try3"), "table-try3")).isTrue();
    assertThat(UploadNames.containsAnyTry(Set.of("table-try3"), "table-try2")).isFalse();
    assertThat(UploadNames.containsAnyTry(Set.of("table-try3"), "table")).isFalse();
  }

  @Test
  void storesContentOnceAndAgainAfterAFailureOrDamage() throws IOException {
    objects.failsPut = () -> true;
    assertThatThrownBy(this::storeContent).hasMessageStartingWith("Injected failure");
    assertThatThrownBy(() -> ContentObjects.readContent(objects, NAME))
        .isInstanceOf(ObjectNotFoundException.class);
    objects.failsPut = () -> false;
    storeContent();
    storeContent();
    assertThat(objects.objects).hasSize(1);

    objects.objects.firstEntry().getValue()[0] ^= 1;
    assertThatThrownBy(() -> ContentObjects.readContent(objects, NAME))
        .isInstanceOf(CorruptObjectException.class);
    storeContent();
    assertThat(ContentObjects.readContent(objects, NAME)).isEqualTo(CONTENT);
  }

  @Test
  void readsContentUnderItsLogicalName() throws IOException {
    objects.putObject(NAME, CONTENT);
    assertThat(ContentObjects.readContent(objects, NAME)).isEqualTo(CONTENT);
  }

  @Test
  void copiesASnapshotUnderNewNamesAfterAFailedCopy() throws IOException {
    try (TestStores stores = new TestStores(null, 64 << 10, 0)) {
      TestTask task = stores.restoreTask();
      StateHandle handle = stores.takeCheckpoint();
      for (long time = 1; time <= 20; time++) {
        task.writeHistory(50, time);
        handle = stores.takeCheckpoint();
      }
      List<StateHandle> handles = List.of(handle);
      AtomicInteger checkCount = new AtomicInteger();
      stores.objects.failsPut = () -> checkCount.incrementAndGet() == 4;
      assertThatThrownBy(() -> stores.copySnapshots("", "new/", "first-", handles))
          .hasMessageStartingWith("Injected failure after");
      StateHandle copy = stores.copySnapshots("", "new/", "second-", handles).get(handle);

      stores.objects.objects.keySet().removeIf(name -> !name.startsWith("new/second-"));
      StoreSpec spec =
          new StoreSpec(
              "new",
              stores.objects.withPrefix("new/"),
              "task",
              copy.keyGroups(),
              new ObjectNames.Namer(1, "new"),
              99,
              List.of(copy));
      try (KeyedStore store = stores.backend.openStore(spec)) {
        TestTask restored = TestTask.declareStates(store);
        restored.selectKey(7);
        for (long time = 1; time <= 20; time++) {
          assertThat(restored.history().getValue(time)).isEqualTo(createValue(7 * time));
        }
      }
    }
  }

  private void storeContent() throws IOException {
    ContentObjects.storeContent(
        objects, NAME, CONTENT, () -> "id" + idCounter.incrementAndGet(), _ -> true);
  }
}
