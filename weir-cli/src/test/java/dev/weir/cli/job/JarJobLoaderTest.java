package dev.weir.cli.job;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.api.ConfigurationException;
import dev.weir.api.Job;
import dev.weir.cli.testing.CountingJob;
import dev.weir.cli.testing.CountingJobFiles;
import dev.weir.cli.testing.CountingLibraryJob;
import dev.weir.cli.testing.ForkedMeterJob;
import dev.weir.cli.testing.Weir;
import dev.weir.connectors.kafka.KafkaClientConfig;
import dev.weir.connectors.kafka.KafkaLocation;
import dev.weir.meter.MeterJob;
import dev.weir.runtime.concurrent.JobScheduler;
import dev.weir.runtime.control.JobDefinition;
import dev.weir.runtime.storage.DirectoryObjectStore;
import dev.weir.state.storage.ContentObjects;
import dev.weir.state.storage.CorruptObjectException;
import dev.weir.state.storage.ObjectStore;
import java.io.IOException;
import java.io.InputStream;
import java.lang.ref.WeakReference;
import java.lang.reflect.Proxy;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.metrics.JmxReporter;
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
  void loadsListedJobInsteadOfBuiltInJobOfSameName() throws IOException {
    assertThat(loadMeterJob(ForkedMeterJob.class)).isEqualTo(ForkedMeterJob.class.getName());
    assertThat(loadMeterJob(MeterJob.class)).isEqualTo(MeterJob.class.getName());
  }

  @Test
  void refusesBuiltInJobThatJarContainsButDoesNotList() {
    assertThatThrownBy(() -> loadMeterJob()).hasMessageContaining("in the jar lists []");
  }

  @Test
  void refusesTwoListedJobsOfOneName() {
    assertThatThrownBy(() -> loadMeterJob(MeterJob.class, ForkedMeterJob.class))
        .isInstanceOf(ConfigurationException.class)
        .hasMessageContainingAll(MeterJob.class.getName(), ForkedMeterJob.class.getName());
  }

  /** Returns the class name of the job in a jar that contains both jobs named {@code meter}. */
  private String loadMeterJob(Class<?>... listedJobs) throws IOException {
    Path jarFile = directory.resolve("fork.jar");
    try (JarOutputStream content = new JarOutputStream(Files.newOutputStream(jarFile))) {
      content.putNextEntry(new JarEntry("META-INF/services/" + Job.class.getName()));
      for (Class<?> job : listedJobs) content.write((job.getName() + "\n").getBytes(UTF_8));
      for (Class<?> job : List.of(MeterJob.class, ForkedMeterJob.class)) {
        String fileName = job.getName().replace('.', '/') + ".class";
        content.putNextEntry(new JarEntry(fileName));
        try (InputStream input = job.getResourceAsStream("/" + fileName)) {
          input.transferTo(content);
        }
      }
    }
    jar = JobJar.readJar(jarFile);
    return createLoader(jar.getContent())
        .applyToJob("meter", jar.getObjectName(), job -> job.getClass().getName());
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

  @Test
  void renewsThreadsOnlyForScopeThatUsesThreadLocals() throws IOException {
    ObjectStore objects = new DirectoryObjectStore(directory.resolve("snapshots"));
    AtomicInteger renewalCount = new AtomicInteger();
    JarJobLoader loader =
        JarJobLoader.createForStore(objects, directory, renewalCount::incrementAndGet);
    jar.storeJar(objects);
    JarJobLoader plainScope = loader.createScope();
    loadClass(plainScope);
    plainScope.closeScope();
    assertThat(renewalCount).hasValue(0);

    jar =
        JobJar.readJar(
            CountingJobFiles.writeJar(
                directory, CountingLibraryJob.class, "library.jar", "Counting"));
    jar.storeJar(objects);
    JarJobLoader threadLocalScope = loader.createScope();
    var _ = threadLocalScope.applyToJob("library", jar.getObjectName(), Job::getName);
    threadLocalScope.closeScope();
    assertThat(renewalCount).hasValue(1);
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
  void givesTheJobsKafkaClientAndTheEnginesTheirOwnClasses() throws Exception {
    Path library =
        Path.of(JmxReporter.class.getProtectionDomain().getCodeSource().getLocation().toURI());
    Path jarFile = Files.copy(library, directory.resolve("kafka.jar"));
    try (FileSystem content = FileSystems.newFileSystem(jarFile)) {
      Path services = Files.createDirectories(content.getPath("META-INF/services"));
      Files.writeString(services.resolve(Job.class.getName()), CountingJob.class.getName());
    }
    jar = JobJar.readJar(jarFile);
    ClassLoader contextLoader =
        createLoader(jar.getContent())
            .getContextClassLoader(
                new JobDefinition("counting", jar.getObjectName(), Map.of(), "/", Map.of()));
    Class<?> reporter = contextLoader.loadClass(JmxReporter.class.getName());
    assertThat(reporter.getClassLoader()).isSameAs(contextLoader);

    KafkaLocation location = KafkaLocation.parseLocation("kafka://127.0.0.1:9092/unused");
    Class<?> enginesReporter =
        JobScheduler.callWithClassLoader(
            contextLoader,
            () -> {
              Class<?> found =
                  KafkaClientConfig.EMPTY.createClient(location, _ -> resolveClass(reporter));
              assertThat(Thread.currentThread().getContextClassLoader()).isSameAs(contextLoader);
              return found;
            });
    assertThat(enginesReporter).isSameAs(JmxReporter.class);
  }

  /** Loads the class with the name of {@code type} as the engine's Kafka library does. */
  private static Class<?> resolveClass(Class<?> type) {
    return (Class<?>) ConfigDef.parseType("class", type.getName(), ConfigDef.Type.CLASS);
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
