package dev.weir.cli.job;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.api.Job;
import dev.weir.cli.testing.CountingJob;
import dev.weir.cli.testing.CountingJobFiles;
import dev.weir.cli.testing.Weir;
import dev.weir.runtime.storage.DirectoryObjectStore;
import dev.weir.state.storage.ContentObjects;
import dev.weir.state.storage.CorruptObjectException;
import dev.weir.state.storage.ObjectStore;
import java.io.IOException;
import java.io.InputStream;
import java.lang.ref.WeakReference;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class JarJobLoaderTest {
  @TempDir Path directory;
  private JobJar jar;
  private int fetchCount;

  @BeforeEach
  void createJar() throws IOException {
    jar = JobJar.readJar(CountingJobFiles.writeJar(directory));
  }

  @Test
  void prefersTheJarsClassesAndLoadsThemOnce() throws IOException {
    JarJobLoader loader = createLoader(jar.getContent());
    assertThat(loadClass(loader)).isNotEqualTo(CountingJob.class).isEqualTo(loadClass(loader));
    assertThatThrownBy(() -> loader.applyToJob("meter", jar.getObjectName(), Job::getName))
        .hasMessageContaining("lists [counting]");
  }

  @Test
  void fetchesAgainOnlyIfTheCachedFileIsDamaged() throws IOException {
    // The file is deleted when its classes are unreachable.
    List<Class<?>> classes =
        List.of(
            loadClass(createLoader(jar.getContent())), loadClass(createLoader(jar.getContent())));
    assertThat(fetchCount).isEqualTo(1);
    Files.writeString(directory.resolve(jar.getObjectName()), "damaged");
    loadClass(createLoader(jar.getContent()));
    assertThat(fetchCount).isEqualTo(2);
    assertThat(classes).doesNotHaveDuplicates();
  }

  @Test
  void fetchesAgainIfTheFileOfALoadedJarIsLost() throws IOException {
    JarJobLoader loader = createLoader(jar.getContent());
    Path file = directory.resolve(jar.getObjectName());
    loadClass(loader);
    Files.delete(file);
    assertThat(loadClass(loader).getName()).isEqualTo(CountingJob.class.getName());
    Files.writeString(file, "damaged");
    assertThat(loadClass(loader).getName()).isEqualTo(CountingJob.class.getName());
    assertThat(fetchCount).isEqualTo(3);
  }

  @Test
  void refusesDamagedObject() {
    assertThatThrownBy(() -> loadClass(createLoader(new byte[1])))
        .isInstanceOf(CorruptObjectException.class);
  }

  @Test
  void loadsNewClassesAfterAStaticInitializerHasFailed() throws IOException {
    JarJobLoader loader = createLoader(jar.getContent());
    Class<?> failedClass = loadClass(loader);
    assertThatThrownBy(
            () ->
                loader.applyToJob(
                    "counting",
                    jar.getObjectName(),
                    _ -> {
                      throw new ExceptionInInitializerError("The server is down");
                    }))
        .hasMessageContaining("The server is down");
    assertThat(loadClass(loader)).isNotEqualTo(failedClass);
  }

  @Test
  void deletesTheFileWhenNoScopeUsesIt() throws Exception {
    JarJobLoader loader = createLoader(jar.getContent());
    Path file = directory.resolve(jar.getObjectName());
    List<JarJobLoader> scopes =
        new ArrayList<>(List.of(loader.createScope(), loader.createScope()));
    WeakReference<Class<?>> firstClass = new WeakReference<>(loadClass(scopes.getFirst()));
    assertThat(firstClass.refersTo(loadClass(scopes.getLast()))).isFalse();

    scopes.removeFirst();
    collectGarbageUntil(() -> firstClass.refersTo(null));
    assertThat(file).exists();
    scopes.clear();
    collectGarbageUntil(() -> !Files.exists(file));
  }

  @Test
  void loadsJarThatTheCacheDirectoryCannotHold() throws IOException {
    Files.writeString(directory.resolve("jars"), "not a directory");
    assertThat(loadClass(createLoader(jar.getContent())).getName())
        .isEqualTo(CountingJob.class.getName());
  }

  @Test
  void fetchesLargeJarInPartsFromItsIntactCopy() throws IOException {
    Path jarFile = CountingJobFiles.writeJar(directory);
    CountingJobFiles.addLibrary(jarFile, 20 << 20);
    jar = JobJar.readJar(jarFile);
    ObjectStore objects = new DirectoryObjectStore(directory.resolve("snapshots"));
    objects.putObject(ContentObjects.getCopyPrefix(jar.getObjectName()) + "0", new byte[21 << 20]);
    jar.storeJar(objects);
    ObjectStore boundedObjects =
        (ObjectStore)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {ObjectStore.class},
                (_, method, arguments) -> {
                  Object result = method.invoke(objects, arguments);
                  if (result instanceof byte[] bytes) assertThat(bytes.length).isLessThan(8 << 20);
                  return result;
                });

    assertThat(
            loadClass(JarJobLoader.createForStore(boundedObjects, directory, () -> {})).getName())
        .isEqualTo(CountingJob.class.getName());
  }

  private static void collectGarbageUntil(BooleanSupplier condition) throws Exception {
    Weir.waitUntil(
        () -> {
          System.gc();
          return condition.getAsBoolean();
        },
        isMet -> isMet);
  }

  @Test
  void givesTheEnginesClientsTheirOwnClasses() throws Exception {
    Path jarFile = directory.resolve("kafka.jar");
    String className = "org.apache.kafka.common.metrics.JmxReporter";
    String fileName = className.replace('.', '/') + ".class";
    try (JarOutputStream output = new JarOutputStream(Files.newOutputStream(jarFile));
        InputStream input = ClassLoader.getSystemResourceAsStream(fileName)) {
      output.putNextEntry(new JarEntry(fileName));
      input.transferTo(output);
    }
    try (JarClassLoader loader = new JarClassLoader(jarFile)) {
      assertThat(loader.loadClass(className).getClassLoader()).isSameAs(loader);
      assertThat(loader.getContextLoader().loadClass(className)).isSameAs(Class.forName(className));
    }
  }

  private JarJobLoader createLoader(byte[] storedContent) {
    return new JarJobLoader(
        _ -> {
          fetchCount++;
          return storedContent;
        },
        directory);
  }

  private Class<?> loadClass(JarJobLoader loader) throws IOException {
    return loader.applyToJob("counting", jar.getObjectName(), Job::getClass);
  }
}
