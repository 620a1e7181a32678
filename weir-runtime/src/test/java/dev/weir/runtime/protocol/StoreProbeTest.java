package dev.weir.runtime.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.runtime.platform.Platform;
import dev.weir.runtime.platform.ThreadScheduler;
import dev.weir.runtime.storage.DirectoryObjectStore;
import dev.weir.state.storage.ObjectStore;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.ThrowingConsumer;
import org.junit.jupiter.api.io.TempDir;

final class StoreProbeTest {
  private final ObjectStore objects;
  private final List<String> methodNames = new ArrayList<>();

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
  void sendsOnlyFourRequestsWithinItsTimeout() throws IOException {
    runProbe(interceptRead(_ -> {}));

    assertThat(methodNames)
        .containsExactly("uploadObject", "getRange", "listObjects", "deleteObjects");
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

  @SuppressWarnings("NullAway") // The probe uses only the scheduler and the snapshot store.
  private static void runProbe(ObjectStore store) throws IOException {
    try (ThreadScheduler scheduler = new ThreadScheduler(1)) {
      assertThat(StoreProbe.probeWrites(new Platform(scheduler, null, null, store, null))).isTrue();
    }
  }

  private ObjectStore interceptRead(ThrowingConsumer<String> interceptor) {
    return (ObjectStore)
        Proxy.newProxyInstance(
            ObjectStore.class.getClassLoader(),
            new Class<?>[] {ObjectStore.class},
            (_, method, arguments) -> {
              methodNames.add(method.getName());
              if (method.getName().equals("getRange")) interceptor.accept((String) arguments[0]);
              try {
                return method.invoke(objects, arguments);
              } catch (InvocationTargetException exception) {
                throw exception.getCause();
              }
            });
  }
}
