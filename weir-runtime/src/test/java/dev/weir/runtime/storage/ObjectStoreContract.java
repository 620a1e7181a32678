package dev.weir.runtime.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import dev.weir.state.storage.CorruptObjectException;
import dev.weir.state.storage.ObjectCopy;
import dev.weir.state.storage.ObjectInfo;
import dev.weir.state.storage.ObjectNotFoundException;
import dev.weir.state.storage.ObjectStore;
import dev.weir.state.storage.UploadNames;
import java.io.IOException;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What every object store must do. */
abstract class ObjectStoreContract {
  ObjectStore store;

  abstract ObjectStore openEmptyStore() throws IOException;

  @BeforeEach
  void openStore() throws IOException {
    store = openEmptyStore();
  }

  @AfterEach
  void closeStore() {
    store.close();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 262_144, 5_000_001})
  void returnsStoredSliceAndItsRanges(int length) throws IOException {
    Random random = new Random(length);
    byte[] bytes = new byte[length + 10];
    random.nextBytes(bytes);
    store.putObject("data/object", bytes, 3, length);
    assertThat(store.getObject("data/object")).isEqualTo(Arrays.copyOfRange(bytes, 3, 3 + length));
    for (int round = 0; round < 5; round++) {
      int offset = random.nextInt(length + 1);
      int rangeLength = random.nextInt(length - offset + 1);
      assertThat(store.getRange("data/object", offset, rangeLength))
          .isEqualTo(Arrays.copyOfRange(bytes, 3 + offset, 3 + offset + rangeLength));
    }
  }

  @Test
  void distinguishesMissingFromShortObject() throws IOException {
    store.putObject("data/short", new byte[10]);
    assertThatThrownBy(() -> store.getObject("data/missing"))
        .isInstanceOf(ObjectNotFoundException.class);
    assertThatThrownBy(() -> store.getRange("other/missing", 0, 1))
        .isInstanceOf(ObjectNotFoundException.class);
    for (int offset : new int[] {5, 10, 11}) {
      assertThatThrownBy(() -> store.getRange("data/short", offset, 6))
          .isInstanceOf(CorruptObjectException.class);
    }
  }

  @Test
  void listsEachObjectOnceWithItsTimeWhateverTheSplitNames() throws IOException {
    List<String> names = List.of("job/a", "job/b", "job/b-1", "job/c", "job/e");
    for (String name : names) store.putObject(name, new byte[1]);

    assertThat(store.withPrefix("job/").listObjects("", List.of("b", "b-0", "d", "e")))
        .allMatch(object -> object.modifiedMillis() > 0)
        .noneMatch(object -> object.modifiedMillis() == ObjectInfo.UNKNOWN_TIME)
        .isSortedAccordingTo(Comparator.comparingLong(ObjectInfo::modifiedMillis))
        .extracting(object -> "job/" + object.name())
        .isEqualTo(names);
  }

  @Test
  void listsOnlyBelowPrefixAndKeepsUnusualNames() throws IOException {
    for (String name : List.of("job/b/deep", "job/a b+c%2F&=?#<>", "job2/x")) {
      store.putObject(name, new byte[2]);
    }
    assertThat(store.listObjects("job/"))
        .extracting(ObjectInfo::name, ObjectInfo::byteCount)
        .containsExactly(tuple("job/a b+c%2F&=?#<>", 2L), tuple("job/b/deep", 2L));
    assertThat(store.listObjects("")).hasSize(3);
    assertThat(store.listObjects("missing/")).isEmpty();
    store.deleteObjects(List.of("job/a b+c%2F&=?#<>", "job/missing"));
    store.deleteObjects(List.of());
    assertThat(store.listObjects("job/")).hasSize(1);
  }

  @Test
  void copiesObjectsBetweenPrefixes() throws IOException {
    store.putObject("jobs/old/data/a b+c", new byte[] {1, 2});
    store.putObject("jobs/old/data/second", new byte[] {3});
    ObjectStore jobs = store.withPrefix("jobs/");
    List<ObjectCopy> copies =
        jobs.listObjects("old/").stream()
            .map(source -> new ObjectCopy(source, new UploadNames("new/" + source.byteCount())))
            .toList();
    assertThat(jobs.copyObjects(copies)).containsExactly("new/2", "new/1");
    assertThat(store.getObject("jobs/new/2")).containsExactly(1, 2);
    assertThat(store.getObject("jobs/new/1")).containsExactly(3);
    ObjectCopy missing = new ObjectCopy(new ObjectInfo("missing", 1), new UploadNames("new/3"));
    assertThatThrownBy(() -> jobs.copyObjects(List.of(missing)))
        .isInstanceOf(ObjectNotFoundException.class);
  }

  @Test
  void listsAndDeletesMoreThanOnePage() throws Exception {
    List<String> names = IntStream.range(0, 1050).mapToObj("data/%05d"::formatted).toList();
    List<Callable<String>> uploads =
        names.stream()
            .<Callable<String>>map(
                name ->
                    () -> {
                      store.putObject(name, new byte[1]);
                      return name;
                    })
            .toList();
    try (var executor = Executors.newFixedThreadPool(32)) {
      for (var upload : executor.invokeAll(uploads)) {
        upload.get();
      }
    }
    assertThat(store.listObjects("data/")).extracting(ObjectInfo::name).isEqualTo(names);
    store.deleteObjects(names);
    assertThat(store.listObjects("data/")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "/absolute", "../outside", "a/../../b", "a//b", ".temporary/x", "a/"})
  void refusesInvalidName(String name) {
    assertThatThrownBy(() -> store.putObject(name, new byte[1]))
        .isInstanceOf(IllegalArgumentException.class);
  }
}
