package dev.weir.runtime.collection;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.runtime.checkpoint.JobRecord;
import dev.weir.runtime.control.JobDefinition;
import dev.weir.runtime.storage.DirectoryObjectStore;
import dev.weir.state.storage.ContentObjects;
import dev.weir.state.storage.CorruptObjectException;
import dev.weir.state.storage.ObjectInfo;
import dev.weir.state.storage.ObjectNotFoundException;
import dev.weir.state.storage.ObjectStore;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class JarStoreTest {
  private ObjectStore objects;
  private JarStore jars;

  @BeforeEach
  void openStore(@TempDir Path directory) throws IOException {
    objects = new DirectoryObjectStore(directory);
    jars = new JarStore(objects);
  }

  @Test
  void deletesOnlyOldJarsThatNoDefinitionNames() throws IOException {
    String ownJar = storeJar(1, 0);
    storeJar(1, 20);
    String definition = storeDefinition("own", ownJar);
    String foreignJar = storeJar(2, 0);
    storeDefinition("foreign", foreignJar);
    storeJar(3, 0);
    String uploadedJar = storeJar(4, 40);

    jars.deleteUnusedJars(List.of(definition), toMillis(50));

    assertThat(listCopies())
        .extracting(ContentObjects::getLogicalName)
        .containsExactlyInAnyOrder(ownJar, foreignJar, uploadedJar);
  }

  @Test
  void keepsAnUploadThroughADeletionThatWasDecidedEarlier() throws IOException {
    String jar = storeJar(1, 0);
    storeJar(1, 11);
    List<String> oldCopies = listCopies();
    assertThat(oldCopies).hasSize(1);

    storeJar(1, 13);
    objects.deleteObjects(oldCopies);

    assertThat(ContentObjects.readContent(objects, jar)).containsExactly(1);
  }

  @Test
  void keepsAllJarsWhileADefinitionIsDamaged() throws IOException {
    storeJar(1, 0);
    objects.putObject("jobs/other/definitions/0-copies/a", new byte[1]);

    assertThatThrownBy(() -> jars.deleteUnusedJars(List.of(), toMillis(50)))
        .isInstanceOf(CorruptObjectException.class);
    assertThat(listCopies()).hasSize(1);
  }

  @Test
  void keepsAllJarsWhileADefinitionIsMissing() throws IOException {
    List<String> definitions = List.of(storeDefinition("own", storeJar(1, 0)));
    objects.deleteObjects(definitions);

    assertThatThrownBy(() -> jars.deleteUnusedJars(definitions, toMillis(50)))
        .isInstanceOf(ObjectNotFoundException.class);
    assertThat(listCopies()).hasSize(1);
  }

  @Test
  void keepsObjectsThatAreNotCopiesOfAJar() throws IOException {
    List<String> names =
        List.of("jars/billing-1.jar", "jars/team/notes.txt", "jars/" + "0".repeat(64) + ".jar");
    for (String name : names) objects.putObject(name, new byte[1]);

    jars.deleteUnusedJars(List.of(), toMillis(50));

    assertThat(listCopies()).containsExactlyInAnyOrderElementsOf(names);
  }

  @Test
  void keepsTheIntactCopyOfAUsedJar() throws IOException {
    String jar = storeJar(1, 0);
    String definition = storeDefinition("own", jar);
    objects.putObject(ContentObjects.getCopyPrefix(jar) + "at-" + toMillis(13) + "-a", new byte[1]);

    jars.deleteUnusedJars(List.of(definition), toMillis(50));

    assertThat(ContentObjects.readContent(objects, jar)).containsExactly(1);
  }

  private String storeJar(int version, int hour) throws IOException {
    byte[] content = {(byte) version};
    String name = JarStore.PREFIX + ContentObjects.computeDigest(content) + ".jar";
    jars.storeJar(name, content, toMillis(hour), () -> "copy");
    return name;
  }

  /** Uses the logical name, as early revisions did. */
  private String storeDefinition(String jobId, String jar) throws IOException {
    byte[] content =
        JobRecord.DEFINITION_FORMAT.encodeDocument(
            new JobDefinition("job", jar, Map.of(), "/", Map.of()));
    String name =
        JobRecord.getPrefix(jobId)
            + JobRecord.DEFINITION_PREFIX
            + ContentObjects.computeDigest(content);
    objects.putObject(name, content);
    return name;
  }

  private List<String> listCopies() throws IOException {
    return objects.listObjects(JarStore.PREFIX).stream().map(ObjectInfo::name).toList();
  }

  private static long toMillis(int hour) {
    return Duration.ofDays(20_000).plusHours(hour).toMillis();
  }
}
