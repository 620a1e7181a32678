package dev.weir.runtime.collection;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.state.KeyGroupRange;
import dev.weir.state.StateHandle;
import dev.weir.state.storage.CorruptObjectException;
import dev.weir.state.storage.ObjectStore;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

final class ConcurrentAuditTest {
  @Test
  void readsRootsConcurrentlyAndReportsEachLoss() throws IOException {
    List<String> names = List.of("data/a", "data/b", "data/c");
    CountDownLatch unstartedReads = new CountDownLatch(names.size());
    ObjectStore objects =
        (ObjectStore)
            Proxy.newProxyInstance(
                ObjectStore.class.getClassLoader(),
                new Class<?>[] {ObjectStore.class},
                (_, _, arguments) -> {
                  unstartedReads.countDown();
                  assertThat(unstartedReads.await(60, TimeUnit.SECONDS)).isTrue();
                  throw new CorruptObjectException((String) arguments[0], "it is empty");
                });
    List<StateHandle> handles =
        names.stream()
            .map(name -> new StateHandle(new KeyGroupRange(0, 1), name, 0, 100, 1, 1, 1))
            .toList();

    assertThat(new ObjectAudit(objects).findLosses(handles, List.of(), Thread::startVirtualThread))
        .containsOnlyKeys(names);
  }
}
