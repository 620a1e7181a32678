package dev.weir.runtime.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.runtime.platform.Platform;
import dev.weir.runtime.platform.Scheduler;
import dev.weir.runtime.platform.ThreadScheduler;
import dev.weir.runtime.storage.DirectoryObjectStore;
import dev.weir.state.storage.ObjectStore;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Executor;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.ThrowingConsumer;
import org.junit.jupiter.api.io.TempDir;

final class StoreProbeTest {
  private final ObjectStore objects;
  private final Queue<Runnable> backgroundActions = new ArrayDeque<>();

  StoreProbeTest(@TempDir Path directory) throws IOException {
    objects = new DirectoryObjectStore(directory);
  }

  @Test
  void deletesExpiredObjectsButNotThatOfConcurrentProbe() throws IOException {
    objects.putObject("probes/1000-expired", new byte[1]);
    objects.putObject("probes/without-timestamp", new byte[1]);
    runProbe(
        interceptRead(
            name -> {
              runProbe(objects);
              assertThat(objects.listObjects("probes/"))
                  .singleElement()
                  .matches(object -> object.name().equals(name));
            }));
    assertThat(objects.listObjects("probes/")).isEmpty();
  }

  @Test
  void awaitsOnlyOneWriteAndOneRead() throws IOException {
    List<String> methodNames = new ArrayList<>();
    assertProbePasses(interceptCalls((methodName, _) -> methodNames.add(methodName)));

    assertThat(methodNames).containsExactly("uploadObject", "getRange");
  }

  @Test
  void passesAndDeletesItsObjectIfListingFails() throws IOException {
    runProbe(
        interceptCalls(
            (methodName, _) -> {
              if (methodName.equals("listObjects")) throw new IOException("SlowDown");
            }));
    assertThat(objects.listObjects("probes/")).isEmpty();
  }

  @Test
  void passesIfAnotherProcessDeletesItsObject() throws IOException {
    runProbe(interceptRead(name -> objects.deleteObjects(List.of(name))));
  }

  @Test
  void failsAndDeletesItsObjectIfReadFails() throws IOException {
    IOException failure = new IOException("Read timed out");
    assertThatThrownBy(
            () ->
                runProbe(
                    interceptRead(
                        _ -> {
                          throw failure;
                        })))
        .isSameAs(failure);
    assertThat(objects.listObjects("probes/")).isEmpty();
  }

  private void runProbe(ObjectStore store) throws IOException {
    try {
      assertProbePasses(store);
    } finally {
      while (!backgroundActions.isEmpty()) backgroundActions.remove().run();
    }
  }

  @SuppressWarnings("NullAway") // The probe uses only the scheduler and the snapshot store.
  private void assertProbePasses(ObjectStore store) throws IOException {
    try (ThreadScheduler threads = new ThreadScheduler(1)) {
      Scheduler scheduler =
          (Scheduler)
              Proxy.newProxyInstance(
                  Scheduler.class.getClassLoader(),
                  new Class<?>[] {Scheduler.class},
                  (_, method, arguments) ->
                      method.getName().equals("getBlockingExecutor")
                          ? (Executor) backgroundActions::add
                          : method.invoke(threads, arguments));
      assertThat(StoreProbe.probeWrites(new Platform(scheduler, null, null, store, null))).isTrue();
    }
  }

  private interface CallInterceptor {
    void interceptCall(String methodName, Object[] arguments) throws Throwable;
  }

  private ObjectStore interceptRead(ThrowingConsumer<String> interceptor) {
    return interceptCalls(
        (methodName, arguments) -> {
          if (methodName.equals("getRange")) interceptor.accept((String) arguments[0]);
        });
  }

  private ObjectStore interceptCalls(CallInterceptor interceptor) {
    return (ObjectStore)
        Proxy.newProxyInstance(
            ObjectStore.class.getClassLoader(),
            new Class<?>[] {ObjectStore.class},
            (_, method, arguments) -> {
              interceptor.interceptCall(method.getName(), arguments);
              try {
                return method.invoke(objects, arguments);
              } catch (InvocationTargetException exception) {
                throw exception.getCause();
              }
            });
  }
}
