package dev.weir.systemtests.fault;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.cli.chaos.OutputKind;
import dev.weir.cli.chaos.cluster.ChaosCluster;
import dev.weir.cli.chaos.cluster.ChaosCluster.Role;
import dev.weir.cli.chaos.cluster.Node;
import dev.weir.runtime.checkpoint.CheckpointManifest;
import dev.weir.runtime.checkpoint.CheckpointRef;
import dev.weir.runtime.checkpoint.JobRecord;
import dev.weir.runtime.platform.MetadataStore;
import dev.weir.runtime.storage.ObjectStores;
import dev.weir.state.Snapshots;
import dev.weir.state.StateHandle;
import dev.weir.state.storage.ObjectNames;
import dev.weir.state.storage.ObjectStore;
import dev.weir.systemtests.fault.FaultTestCluster.MeterJob;
import java.io.IOException;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

/** A saved checkpoint is damaged while an older, intact one exists as a savepoint. */
class DamagedCheckpointTest extends FaultTest {
  private enum Damage {
    CORRUPT_MANIFEST,
    CORRUPT_STATE,
    TRUNCATED_STATE,
    DELETED_MANIFEST,
    DELETED_STATE
  }

  /** The jobs run together, because a missing object is retried for about a minute. */
  @Test
  void haltsWithoutFallbackAndResumesAfterRepair() throws Exception {
    Map<Damage, MeterJob> jobs = new EnumMap<>(Damage.class);
    for (Damage damage : Damage.values()) {
      MeterJob job =
          fixture.startMeterJob(damage.name().toLowerCase(Locale.ROOT), OutputKind.DIRECTORY);
      fixture.getClient().createSavepoint(job.name);
      job.generateLoad();
      job.waitUntilCaughtUp();
      jobs.put(damage, job);
    }
    fixture.killNodes(Role.COORDINATOR);
    for (Node worker : cluster.listNodes(Role.WORKER)) worker.process().wipe();

    try (MetadataStore metadata = cluster.connectMetadata();
        ObjectStore objects =
            ObjectStores.openStore(
                ChaosCluster.SNAPSHOTS, cluster.getServers().getMinio().getClientEnvironment())) {
      Map<String, byte[]> originals = new HashMap<>();
      Map<Damage, CheckpointRef> savedCheckpoints = new EnumMap<>(Damage.class);
      for (var entry : jobs.entrySet()) {
        JobRecord record = readRecord(metadata, entry.getValue());
        savedCheckpoints.put(entry.getKey(), record.checkpoints().saved());
        originals.putAll(damageObjects(objects, record, entry.getKey()));
        entry.getValue().generateLoad();
      }
      fixture.startProcesses();

      for (var entry : jobs.entrySet()) {
        MeterJob job = entry.getValue();
        CheckpointRef saved = savedCheckpoints.get(entry.getKey());
        assertThat(job.waitForHalt()).as(job.name).contains(ObjectNames.DATA_PREFIX);
        assertThat(readRecord(metadata, job).checkpoints().saved()).as(job.name).isEqualTo(saved);
        assertThat(job.readCommits().getLast().checkpoint())
            .isLessThanOrEqualTo(saved.checkpoint());
      }
      for (var entry : originals.entrySet()) objects.putObject(entry.getKey(), entry.getValue());
    }
    for (MeterJob job : jobs.values()) {
      fixture.runClientCommand("resume", job.name);
      job.stopAndVerify();
    }
  }

  private static JobRecord readRecord(MetadataStore metadata, MeterJob job) throws IOException {
    String key = JobRecord.getKey(job.name);
    return JobRecord.FORMAT.decodeDocument(key, metadata.readEntry(key).orElseThrow().value());
  }

  /** Damages objects that the savepoint does not reference, and returns their former content. */
  private static Map<String, byte[]> damageObjects(
      ObjectStore objects, JobRecord record, Damage damage) throws IOException {
    String prefix = JobRecord.getPrefix(record.id());
    ObjectStore jobObjects = objects.withPrefix(prefix);
    String manifestName = record.checkpoints().saved().manifestObject();
    Set<String> names = new TreeSet<>();
    if (damage == Damage.CORRUPT_MANIFEST || damage == Damage.DELETED_MANIFEST) {
      names.add(manifestName);
    } else {
      names.addAll(listStateObjects(jobObjects, manifestName));
      names.removeAll(
          listStateObjects(
              jobObjects, record.checkpoints().savepoints().getFirst().manifestObject()));
    }
    assertThat(names).isNotEmpty();
    Map<String, byte[]> originals = new HashMap<>();
    for (String name : names) {
      byte[] bytes = jobObjects.getObject(name);
      originals.put(prefix + name, bytes.clone());
      switch (damage) {
        case CORRUPT_MANIFEST, CORRUPT_STATE -> {
          for (int index = bytes.length / 2 % 64; index < bytes.length; index += 64)
            bytes[index] ^= 1;
          jobObjects.putObject(name, bytes);
        }
        case TRUNCATED_STATE -> jobObjects.putObject(name, bytes, 0, 1);
        case DELETED_MANIFEST, DELETED_STATE -> jobObjects.deleteObjects(List.of(name));
      }
    }
    return originals;
  }

  private static Set<String> listStateObjects(ObjectStore objects, String manifestName)
      throws IOException {
    Set<String> names = new TreeSet<>();
    for (StateHandle handle :
        CheckpointManifest.FORMAT.readDocument(objects, manifestName).streamHandles().toList()) {
      names.addAll(Snapshots.listReferencedObjects(objects, handle));
    }
    return names;
  }
}
