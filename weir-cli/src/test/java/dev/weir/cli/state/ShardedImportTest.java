package dev.weir.cli.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.weir.api.JobArguments;
import dev.weir.cli.testing.AccountsJob;
import dev.weir.cli.testing.AccountsJob.Channel;
import dev.weir.cli.testing.AccountsJob.Payment;
import dev.weir.cli.testing.CountingJobFiles;
import dev.weir.cli.testing.OutputRows;
import dev.weir.cli.testing.ProcessTest;
import dev.weir.runtime.imports.ImportPlan;
import dev.weir.runtime.imports.ImportResources;
import dev.weir.runtime.imports.StateImport;
import dev.weir.runtime.restore.JobVersion;
import dev.weir.runtime.storage.ObjectStores;
import dev.weir.runtime.task.ExecutionPlan;
import dev.weir.runtime.worker.ImportManifests;
import dev.weir.state.storage.ObjectInfo;
import dev.weir.state.storage.ObjectStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Imports every kind of state in two shards, with buffers far smaller than the rows. */
class ShardedImportTest extends ProcessTest {
  private static final String HEADER = "account,time,channel,amount";
  private static final String JOB_PREFIX = "jobs/_import-old/";

  /** Acts as a process that is killed at a write, which may still take effect. */
  private record KilledStore(
      ObjectStore store, AtomicInteger remainingWriteCount, boolean keepsLast)
      implements ObjectStore {
    @Override
    public void putObject(String name, byte[] bytes, int offset, int length) throws IOException {
      int count = remainingWriteCount.decrementAndGet();
      if (count > 0 || (count == 0 && keepsLast)) store.putObject(name, bytes, offset, length);
      if (count <= 0) throw new IOException("killed");
    }

    @Override
    public void deleteObjects(Collection<String> names) throws IOException {
      for (String name : names) {
        if (remainingWriteCount.decrementAndGet() <= 0) throw new IOException("killed");
        store.deleteObjects(List.of(name));
      }
    }

    @Override
    public byte[] getObject(String name) throws IOException {
      return store.getObject(name);
    }

    @Override
    public byte[] getRange(String name, long offset, int length) throws IOException {
      return store.getRange(name, offset, length);
    }

    @Override
    public List<ObjectInfo> listObjects(String prefix) throws IOException {
      return store.listObjects(prefix);
    }
  }

  /** Lists, before each intermediate object, a try of its upload that the store has discarded. */
  private record AbandonedTryStore(ObjectStore store) implements ObjectStore {
    @Override
    public List<ObjectInfo> listObjects(String prefix) throws IOException {
      List<ObjectInfo> objects = new ArrayList<>();
      for (ObjectInfo object : store.listObjects(prefix)) {
        if (object.name().contains("/work/"))
          objects.add(new ObjectInfo(object.name().replaceFirst(".$", ""), object.byteCount()));
        objects.add(object);
      }
      return objects;
    }

    @Override
    public void putObject(String name, byte[] bytes, int offset, int length) throws IOException {
      store.putObject(name, bytes, offset, length);
    }

    @Override
    public void deleteObjects(Collection<String> names) throws IOException {
      store.deleteObjects(names);
    }

    @Override
    public byte[] getObject(String name) throws IOException {
      return store.getObject(name);
    }

    @Override
    public byte[] getRange(String name, long offset, int length) throws IOException {
      return store.getRange(name, offset, length);
    }
  }

  /** Runs {@code hook} before each upload whose name contains {@code namePart}. */
  private record HookedStore(ObjectStore store, String namePart, Callable<?> hook)
      implements ObjectStore {
    @Override
    public void putObject(String name, byte[] bytes, int offset, int length) throws IOException {
      try {
        if (name.contains(namePart)) hook.call();
      } catch (Exception failure) {
        throw new AssertionError(failure);
      }
      store.putObject(name, bytes, offset, length);
    }

    @Override
    public List<ObjectInfo> listObjects(String prefix) throws IOException {
      return store.listObjects(prefix);
    }

    @Override
    public void deleteObjects(Collection<String> names) throws IOException {
      store.deleteObjects(names);
    }

    @Override
    public byte[] getObject(String name) throws IOException {
      return store.getObject(name);
    }

    @Override
    public byte[] getRange(String name, long offset, int length) throws IOException {
      return store.getRange(name, offset, length);
    }
  }

  private interface Step {
    void runStep(StateImport stateImport) throws IOException, InterruptedException;
  }

  private final List<Payment> payments = new ArrayList<>();
  private ObjectStore store;

  @BeforeEach
  void writePayments() throws IOException {
    store = ObjectStores.openStore(directory.resolve("state/snapshots").toString());
    Random random = new Random(1);
    for (String name : List.of("shard-0/a.csv", "shard-0/b.csv", "shard-1/a.csv")) {
      List<String> lines = new ArrayList<>(List.of(HEADER));
      for (int index = 0; index < 8000; index++) {
        Payment payment =
            new Payment(
                "account-" + random.nextInt(1500),
                random.nextInt(20),
                random.nextBoolean() ? Channel.CARD : Channel.CASH,
                random.nextInt(1000));
        payments.add(payment);
        lines.add(
            "%s,%d,%s,%d"
                .formatted(payment.account(), payment.time(), payment.channel(), payment.amount()));
      }
      Path file = directory.resolve(name);
      Files.createDirectories(file.getParent());
      Files.write(file, lines);
    }
  }

  @Test
  void buildsExactStateThroughKills() throws Exception {
    assertThat(repeatStep(0, StateImport::readRows)).isPositive();
    assertThatThrownBy(() -> createImport(0, "shard-0", store).buildRanges())
        .hasMessageContaining("--step read of --shard 1 has not succeeded");
    assertThat(repeatStep(1, StateImport::readRows)).isPositive();
    assertThat(repeatStep(1, shard -> assertThat(shard.buildRanges()).isEmpty())).isPositive();
    assertThat(listNames()).noneMatch(name -> name.contains("manifest"));
    assertThat(repeatStep(0, shard -> assertThat(shard.buildRanges()).isPresent())).isPositive();
    assertThat(listNames()).allMatch(name -> name.startsWith(JOB_PREFIX + "data/"));

    CountingJobFiles.writeJar(directory, AccountsJob.class, "job.jar", "AccountsJob");
    Files.write(directory.resolve("owners.csv"), List.of("account,name", "account-1,A"));
    Files.write(directory.resolve("input.csv"), List.of(HEADER, "account-1,100,CASH,0"));
    weir.runCommand(
        "run accounts --jar job.jar --directory state --from-import old --parallelism 2 --input input.csv --owners owners.csv --output output");
    assertThat(OutputRows.readRows(output, "reports", "text").stream().sorted().toList())
        .isEqualTo(computeReports());
  }

  @Test
  void refusesRowsThatWouldRepeatOrAreOutdated() throws Exception {
    createImport(0, "shard-1", store).readRows();
    createImport(1, "shard-1", store).readRows();
    assertThatThrownBy(() -> createImport(0, "shard-1", store).buildRanges())
        .hasMessageContaining("The shards 0 and 1 have both read");

    createImport(0, "shard-0", store).readRows();
    Files.write(directory.resolve("shard-0/c.csv"), List.of(HEADER, "account-1,1,CHEQUE,1"));
    assertThatThrownBy(() -> createImport(0, "shard-0", store).readRows())
        .hasMessageContaining("c.csv, line 2: ");
    assertThatThrownBy(() -> createImport(1, "shard-1", store).buildRanges())
        .hasMessageContaining("--step read of --shard 0 has not succeeded");
  }

  @Test
  void refusesBuildWhoseRowsWereCorrectedMeanwhile() throws Exception {
    buildFirstShard();
    ObjectStore hooked = new HookedStore(store, "/work/range/", this::correctFirstShard);

    assertThatThrownBy(() -> createImport(1, "shard-1", hooked).buildRanges())
        .hasMessageContaining("has read other rows during this build");
    assertThat(listNames()).noneMatch(name -> name.contains("manifest"));

    correctFirstShard();
    assertThat(createImport(0, "shard-0", store).buildRanges()).isEmpty();
    assertThat(createImport(1, "shard-1", store).buildRanges()).isPresent();
  }

  @Test
  void refusesCorrectionWhileManifestIsStored() throws Exception {
    buildFirstShard();
    List<Throwable> failures = new ArrayList<>();
    ObjectStore hooked =
        new HookedStore(
            store, "manifest-", () -> failures.add(catchThrowable(this::correctFirstShard)));

    assertThat(createImport(1, "shard-1", hooked).buildRanges()).isPresent();
    assertThat(failures).singleElement().asString().contains("cannot get other rows");
  }

  private void buildFirstShard() throws Exception {
    createImport(0, "shard-0", store).readRows();
    createImport(1, "shard-1", store).readRows();
    assertThat(createImport(0, "shard-0", store).buildRanges()).isEmpty();
  }

  private Path correctFirstShard() throws Exception {
    Path file =
        Files.write(directory.resolve("shard-0/b.csv"), List.of(HEADER, "account-1,1,CASH,5"));
    createImport(0, "shard-0", store).readRows();
    return file;
  }

  @Test
  void refusesDamagedIntermediateRows() throws Exception {
    createImport(0, "shard-0", store).readRows();
    createImport(1, "shard-1", store).readRows();
    String name = store.listObjects(JOB_PREFIX + "work/rows/").getFirst().name();
    byte[] content = store.getObject(name);
    content[10]++;
    Files.write(directory.resolve("state/snapshots").resolve(name), content);

    assertThatThrownBy(() -> createImport(0, "shard-0", store).buildRanges())
        .hasMessageContaining("CRC32C");
  }

  @Test
  void readsConfirmedResultAfterListingAbandonedTry() throws Exception {
    createImport(0, "shard-0", store).readRows();
    createImport(1, "shard-1", store).readRows();
    ObjectStore listingStore = new AbandonedTryStore(store);

    assertThat(createImport(0, "shard-0", listingStore).buildRanges()).isEmpty();
    assertThat(createImport(1, "shard-1", listingStore).buildRanges()).isPresent();
  }

  /** Kills the step at ever later writes until it succeeds, and returns the number of kills. */
  private int repeatStep(int shard, Step step) throws InterruptedException {
    for (int killCount = 0; ; killCount++) {
      AtomicInteger writeCount = new AtomicInteger(1 + killCount * killCount);
      try {
        step.runStep(
            createImport(
                shard, "shard-" + shard, new KilledStore(store, writeCount, killCount % 2 == 0)));
        return killCount;
      } catch (IOException failure) {
        assertThat(failure).hasMessage("killed");
      }
    }
  }

  private StateImport createImport(int shard, String paymentsPath, ObjectStore objects) {
    JobArguments arguments =
        new JobArguments(
            Map.of(
                "input",
                "input.csv",
                "owners",
                "owners.csv",
                "output",
                "output",
                "payments",
                paymentsPath),
            directory,
            JobArguments::readLocalFile);
    AccountsJob job = new AccountsJob();
    ExecutionPlan execution = new ExecutionPlan(job.buildPipeline(arguments).buildGraph());
    ImportPlan plan =
        new ImportPlan(
            ImportManifests.createTemplate(
                new JobVersion(job.getName(), "", execution, arguments), /* watermark= */ 50),
            /* jarObject= */ null,
            List.of(
                ImportPlan.Input.bindInput(
                    job.listImportInputs(arguments).getFirst(), execution, arguments)),
            /* parallelism= */ 3,
            /* shardCount= */ 2);
    ImportResources resources =
        new ImportResources(/* threadCount= */ 2, /* threadMemoryBytes= */ 512 << 10, directory);
    return new StateImport("old", plan, shard, objects, resources, _ -> {});
  }

  private Stream<String> listNames() throws IOException {
    return store.listObjects(JOB_PREFIX).stream().map(ObjectInfo::name);
  }

  private List<String> computeReports() {
    return payments.stream()
        .sorted(Comparator.comparingLong(Payment::time))
        .collect(Collectors.groupingBy(Payment::account))
        .values()
        .stream()
        .map(ShardedImportTest::computeReport)
        .sorted()
        .toList();
  }

  private static String computeReport(List<Payment> accountPayments) {
    long balance = 0;
    String balanceAtTime5 = "null";
    Map<Channel, Long> latestAmounts = new HashMap<>();
    for (Payment payment : accountPayments) {
      balance += payment.amount();
      latestAmounts.put(payment.channel(), payment.amount());
      if (payment.time() == 5) balanceAtTime5 = Long.toString(balance);
    }
    return AccountsJob.formatReport(
        accountPayments.getFirst().account(),
        balance,
        latestAmounts,
        accountPayments.stream().map(Payment::amount).toList(),
        balanceAtTime5);
  }
}
