package dev.weir.testkit.verification;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.api.ConfigurationException;
import dev.weir.api.DataStream;
import dev.weir.api.JobArguments;
import dev.weir.api.JobHaltedException;
import dev.weir.api.KeyedFunction;
import dev.weir.api.Pipeline;
import dev.weir.api.codec.BinaryInput;
import dev.weir.api.codec.BinaryOutput;
import dev.weir.api.codec.Codec;
import dev.weir.api.codec.Codecs;
import dev.weir.api.sink.RowFormat;
import dev.weir.api.sink.Sink;
import dev.weir.api.source.PartitionPosition;
import dev.weir.api.source.Source;
import dev.weir.api.source.SourceReader;
import dev.weir.api.state.StateRegistry;
import dev.weir.api.state.ValueState;
import dev.weir.runtime.control.JobDefinition;
import dev.weir.runtime.control.JobSettings;
import dev.weir.runtime.control.JobState;
import dev.weir.runtime.control.JobStatus;
import dev.weir.runtime.control.JobSubmission;
import dev.weir.runtime.control.SavepointOrigin;
import dev.weir.state.snapshot.StateDescriptor;
import dev.weir.testkit.simulation.ClusterClient;
import dev.weir.testkit.simulation.ClusterSettings;
import dev.weir.testkit.simulation.EventLoop;
import dev.weir.testkit.simulation.LogEntry;
import dev.weir.testkit.simulation.SimulatedCluster;
import dev.weir.testkit.simulation.SimulatedSink;
import dev.weir.testkit.simulation.SimulatedSource;
import java.io.IOError;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ref.WeakReference;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntSupplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks that all workers run one version of a job, and which version may follow another. */
final class JobVersionTest {
  private static final String JOB_NAME = "versions";
  private static final Duration TIMEOUT = Duration.ofSeconds(20);
  private static final int WORKER_COUNT = 3;
  private static final int KEY_COUNT = 20;

  private record Row(long key, long total) {}

  /** Reads its own schema and the previous one. */
  private record VersionedCodec(int version) implements Codec<Long> {
    @Override
    public void writeValue(Long value, BinaryOutput output) {
      output.writeLong(value);
    }

    @Override
    public Long readValue(BinaryInput input) {
      return input.readLong();
    }

    @Override
    public String getSchema() {
      return "total/" + version;
    }

    @Override
    public boolean canReadSchema(String schema) {
      return schema.equals(getSchema()) || schema.equals("total/" + (version - 1));
    }
  }

  /** Refuses the positions of an input with another {@code identity}, as the connectors do. */
  private record IdentifiedSource(String location, String identity, Source<Long> delegate)
      implements Source<Long> {
    @Override
    public String describeLocation() {
      return location;
    }

    @Override
    public boolean isBounded() {
      return false;
    }

    @Override
    public List<PartitionPosition> discoverPartitions(List<PartitionPosition> savedPositions)
        throws IOException {
      if (savedPositions.stream().anyMatch(saved -> !saved.details().equals(identity)))
        throw new ConfigurationException("The input is not " + identity);
      return delegate.discoverPartitions(savedPositions).stream().map(this::addIdentity).toList();
    }

    @Override
    @SuppressWarnings("unchecked")
    public SourceReader<Long> openReader(List<PartitionPosition> positions, Runnable dataListener)
        throws IOException {
      SourceReader<Long> reader = delegate.openReader(positions, dataListener);
      return (SourceReader<Long>)
          createProxy(
              SourceReader.class,
              reader,
              (_, result) ->
                  result instanceof PartitionPosition position ? addIdentity(position) : result);
    }

    private PartitionPosition addIdentity(PartitionPosition position) {
      return new PartitionPosition(position.partition(), position.offset(), false, identity);
    }
  }

  private final EventLoop loop = new EventLoop(1, false);
  private final List<BiConsumer<Pipeline, JobArguments>> versions = new ArrayList<>();
  private final List<WeakReference<JobDefinition>> loadedDefinitions = new ArrayList<>();
  private ClusterClient client;
  private SimulatedSource<Long> source;
  private SimulatedSource<Long> otherSource;
  private SimulatedSource<Long> invalidSource;
  private SimulatedSink sink;
  private SimulatedSink otherSink;
  private int buildCount;
  private Map<String, Boolean> clockJumpDecisions = Map.of();

  @Test
  void runsOneGraphWhateverTheOrderOfItsDeclarations() {
    int version =
        addVersion(
            (pipeline, _) -> {
              Map<String, DataStream<Long>> inputs = new HashMap<>();
              for (String name : rotateByBuild(List.of("input", "other")))
                inputs.put(
                    name, pipeline.readSource(name, name.equals("input") ? source : otherSource));
              for (long amount : rotateByBuild(List.of(1L, 10L, 100L))) {
                inputs
                    .get(amount == 100 ? "other" : "input")
                    .partitionByKey(key -> key, Long.class, Long.class)
                    .applyFunction(
                        "sum-" + amount,
                        registry -> createSum(registry, "total", Codecs.LONG, amount))
                    .writeAppends("totals-" + amount, Row.class);
              }
            });
    runScript(
        () -> {
          addPartition(otherSource);
          submitJob(version);
          addPartition(source);
          addPartition(source);
          stopJob();
          submitJob(version);
          addPartition(otherSource);

          assertTotals("totals-1", 1, 2, 3);
          assertTotals("totals-10", 10, 20, 30);
          assertTotals("totals-100", 100, 200);
        });
  }

  @Test
  void haltsIfAWorkerBuildsAnotherGraph() {
    int version =
        addVersion(
            (pipeline, _) -> {
              DataStream<Long> input = pipeline.readSource("input", source);
              if (buildCount % 2 == 0) input = input.filterRecords(key -> key > 5);
              input.mapRecords(key -> new Row(key, 1)).writeAppends("totals", Row.class);
            });
    runScript(
        () -> {
          submitJob(version);
          assertHalted("builds another job", "operator filter after [input]");
          assertTotals("totals");
        });
  }

  @Test
  void haltsIfAWorkerHasAnotherDefaultOfAParameter() {
    int version =
        addVersion(
            (pipeline, arguments) ->
                addSum(pipeline, "total", Codecs.LONG, arguments.getLong("rate", buildCount))
                    .writeAppends("totals", Row.class));
    runScript(
        () -> {
          submitJob(version);
          assertHalted("builds another job", "--rate=");
          assertTotals("totals");
        });
  }

  record Limits(long low, long high) {}

  static List<List<Object>> listAnagramPairs() {
    return List.of(
        List.of(12L, 21L),
        List.of("sales, tax", "tax, sales"),
        List.of(List.of("sales", "tax"), List.of("tax", "sales")),
        List.of(Map.of("sales", 1, "tax", 2), Map.of("sales", 2, "tax", 1)),
        List.of(
            Map.of("a", Set.of(1, 2), "b", Set.of(3)), Map.of("a", Set.of(1, 3), "b", Set.of(2))),
        List.of(new Limits(1, 2), new Limits(2, 1)));
  }

  @ParameterizedTest
  @MethodSource("listAnagramPairs")
  void haltsIfAWorkerParsesAnAnagramOfAParameter(List<Object> values) {
    int version =
        addVersion(
            (pipeline, arguments) -> {
              arguments.getParameter("rate", "RATE", _ -> values.get(buildCount % 2));
              addSum(pipeline, "total", Codecs.LONG, 1).writeAppends("totals", Row.class);
            });
    runScript(
        () -> {
          submitJob(version);
          assertHalted("builds another job", "--rate=");
        });
  }

  @Test
  void comparesParametersWhoseToStringDiffersBetweenProcesses() {
    Object constant = new Object();
    int version =
        addVersion(
            (pipeline, arguments) -> {
              arguments.getParameter(
                  "set",
                  "a,b,c",
                  text -> new LinkedHashSet<>(rotateByBuild(List.of(text.split(",")))));
              arguments.getParameter(
                  "nested",
                  "a,b c,d)",
                  text ->
                      List.of(
                          Map.of(
                              "key",
                              new LinkedHashSet<>(rotateByBuild(List.of(text.split(",")))))));
              arguments.getParameter("array", "a@b,c", text -> text.split(","));
              arguments.getParameter("opaque", "1", _ -> constant);
              arguments.getParameter("list", "1,2", text -> List.of(text.split(",")));
              arguments.getAddedParameter("added", "2", "1", text -> new int[] {text.length()});
              arguments.getDuration("delay", Duration.ofMinutes(1));
              addSum(pipeline, "total", Codecs.LONG, 1).writeAppends("totals", Row.class);
            });
    runScript(
        () -> {
          submitJob(version);
          for (Map<String, String> flags :
              List.of(Map.<String, String>of(), Map.of("delay", "60s"))) {
            cancelJob();
            submitJob(JOB_NAME, version, flags, null);
            addPartition(source);
          }
          assertTotals("totals", 1, 2, 3);

          cancelJob();
          Map.of("set", "a,b,d", "array", "c,a@b", "opaque", "2", "list", "2,1")
              .forEach(
                  (name, text) ->
                      assertThatThrownBy(
                              () -> submitJob(JOB_NAME, version, Map.of(name, text), null))
                          .hasMessageContainingAll("--" + name + "=", "differs"));
        });
  }

  @Test
  void refusesCodecThatCannotReadAnEarlierSchema() {
    runScript(
        () -> {
          submitJob(addSumVersion("total", new VersionedCodec(1)));
          upgradeJob(addSumVersion("total", new VersionedCodec(2)));
          addPartition(source);
          assertThatThrownBy(() -> upgradeJob(addSumVersion("total", new VersionedCodec(3))))
              .hasMessageContaining("an earlier version saved as total/1");
          addPartition(source);
          assertTotals("totals", 1, 2, 3);
        });
  }

  @Test
  void refusesDeclarationsThatTasksWouldRefuse() {
    Map<Integer, String> namesById = new HashMap<>();
    List<String> collidingNames = List.of();
    for (int index = 0; collidingNames.isEmpty(); index++) {
      String name = "state-" + index;
      int id = new StateDescriptor(name, StateDescriptor.Kind.VALUE, "", List.of(), 0, 0).getId();
      String otherName = namesById.put(id, name);
      if (otherName != null) collidingNames = List.of(otherName, name);
    }
    String savedName = collidingNames.getFirst();
    String newName = collidingNames.getLast();
    Function<Consumer<StateRegistry>, Integer> addVersionWith =
        declarations ->
            addSumVersion(
                registry -> {
                  declarations.accept(registry);
                  return createSum(registry, savedName, Codecs.LONG, 1);
                });
    runScript(
        () -> {
          submitJob(addVersionWith.apply(_ -> {}));
          assertThatThrownBy(
                  () ->
                      upgradeJob(
                          addVersionWith.apply(
                              registry -> registry.declareValueState(newName, Long.class))))
              .hasMessageContaining("the same hash");
          assertThatThrownBy(
                  () ->
                      upgradeJob(
                          addVersionWith.apply(
                              registry ->
                                  registry.declareTimeMapState(
                                      "history", Codecs.LONG, Duration.ofDays(-1)))))
              .hasMessageContaining("negative retention");
          addPartition(source);
          assertTotals("totals", 1, 2);
        });
  }

  @Test
  void refusesJobWhoseFactoryThrowsAnError() {
    int version =
        addSumVersion(
            _ -> {
              throw new IOError(new IOException("No rate file"));
            });
    runScript(
        () -> assertThatThrownBy(() -> submitJob(version)).hasMessageContaining("No rate file"));
  }

  @Test
  void haltsIfAFactoryKeepsThrowingAnIoExceptionInRecoveries() {
    AtomicBoolean isFileMissing = new AtomicBoolean();
    int version =
        addSumVersion(
            registry -> {
              // Only a task's registry, so that the submission is accepted.
              if (isFileMissing.get() && registry.getClass().getName().contains(".task."))
                throw new UncheckedIOException(new IOException("No rate file"));
              return createSum(registry, "total", Codecs.LONG, 1);
            });
    runScript(
        () -> {
          isFileMissing.set(true);
          submitJob(version);
          loop.sleepFor(Duration.ofMinutes(5).toNanos());
          assertHalted("The factory of the function sum failed", "No rate file");

          isFileMissing.set(false);
          submitJob(version);
          assertTotals("totals", 1);
        });
  }

  @Test
  void resumesStateWhoseNameHasThePrefixOfTables() {
    int version = addSumVersion("table:guests", Codecs.LONG);
    runScript(
        () -> {
          submitJob(version);
          stopJob();
          submitJob(version);
          addPartition(source);
          assertTotals("totals", 1, 2);
          assertThatThrownBy(() -> upgradeJob(addSumVersion("guests", Codecs.LONG)))
              .hasMessageContaining("table:guests, which would be lost");
        });
  }

  @Test
  void resumesPreviousVersionUntilTheNewOneHasSavedACheckpoint() {
    int first = addSumVersion("total", new VersionedCodec(1));
    runScript(
        () -> {
          failUpgradeFrom(first);

          submitJob(first);
          assertTotals("totals", 1, 2);
        });
  }

  @Test
  void keepsTheSavepointOfThePreviousVersionWhenAFailedOneIsStopped() {
    int first = addSumVersion("total", new VersionedCodec(1));
    runScript(
        () -> {
          failUpgradeFrom(first);
          long savepoint = stopJob();

          sink = otherSink;
          submitJob(
              "fork", first, Map.of(), new SavepointOrigin(JOB_NAME, savepoint, false, false));
          assertTotals("totals", 2);
        });
  }

  @Test
  void resumesPreviousVersionAfterAHaltAtTheFirstRecordOfAnAddedSource() {
    int first = addSumVersion("total", Codecs.LONG);
    runScript(
        () -> {
          haltAtAddedSource(first);

          submitJob(first);
          addPartition(source);
          assertTotals("totals", 1, 2);
        });
  }

  @Test
  void acceptsAnotherLocationOfASourceUntilItHasDeliveredARecord() {
    int first = addSumVersion("total", Codecs.LONG);
    runScript(
        () -> {
          haltAtAddedSource(first);
          assertThatThrownBy(() -> submitJob(addSourceVersion("wrong", "recreated", otherSource)))
              .hasMessageContaining("The input is not recreated");
          addPartition(otherSource);

          // The saved checkpoint still has the first location when this version is resumed.
          int failing = addSourceVersion("right", "right", otherSource, true);
          for (int index = 0; index < 2; index++) {
            submitJob(failing);
            assertHalted("Wrong version");
          }
          submitJob(addSourceVersion("right", "right", otherSource));
          assertTotals("added", 1);

          assertThatThrownBy(() -> upgradeJob(first)).hasMessageContaining("would be lost");
          assertThatThrownBy(() -> upgradeJob(addSourceVersion("other", "other", otherSource)))
              .hasMessageContaining("The input is not other");
        });
  }

  @Test
  void restoresThePositionsOfAnUnreadSourceThatAFailedVersionRemoved() {
    assertRollbackRestoresPositions(
        () -> addHaltingVersion(null, otherSource), () -> addPartition(source));
  }

  @Test
  void restoresThePositionsOfAnUnreadSourceThatAFailedVersionRelocated() {
    assertRollbackRestoresPositions(
        () -> addSourceVersion("other", "other", invalidSource, true),
        () -> {
          addPartition(invalidSource);
          addPartition(invalidSource);
        });
  }

  /** {@code inputWriter} adds the records at which the version of {@code versionFactory} halts. */
  private void assertRollbackRestoresPositions(IntSupplier versionFactory, Runnable inputWriter) {
    runScript(
        () -> {
          otherSource.addPartition(List.of(), 1, 1);
          int first = addSourceVersion("right", "right", otherSource);
          submitJob(first);
          stopJob();
          inputWriter.run();
          submitJob(versionFactory.getAsInt());
          assertHalted("Wrong version");

          // Only the positions of the last checkpoint have the identity "right".
          assertThatThrownBy(() -> submitJob(addSourceVersion("right", "recreated", otherSource)))
              .hasMessageContaining("The input is not recreated");
          submitJob(first);
          addPartition(otherSource);
          assertTotals("added", 1);
        });
  }

  /** Only restore points have the positions at "right", and two later versions replace them. */
  @ParameterizedTest
  @CsvSource({"false,false", "false,true", "true,false", "true,true"})
  void keepsTheStartPositionsOfEachLocationUntilACheckpoint(
      boolean hasCheckpoint, boolean isRelocated) {
    runScript(
        () -> {
          otherSource.addPartition(List.of(), 1, 1);
          invalidSource.addPartition(List.of(), 1, 1);
          if (hasCheckpoint) {
            submitJob(addSumVersion("total", Codecs.LONG));
            stopJob();
            addPartition(source);
          }
          submitJob(addHaltingVersion("right", otherSource));
          assertHalted("Wrong version");
          submitJob(addHaltingVersion(isRelocated ? "other" : null, invalidSource));
          assertHalted("Wrong version");
          submitJob(addHaltingVersion("third", invalidSource));
          assertHalted("Wrong version");

          assertThatThrownBy(() -> submitJob(addSourceVersion("right", "recreated", otherSource)))
              .hasMessageContaining("The input is not recreated");
          submitJob(addSourceVersion("right", "right", otherSource));
          addPartition(otherSource);
          assertTotals("added", 1);
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesToRetainTheRejectionOfARecordAtAnotherLocation(boolean isRemovedFirst) {
    runScript(
        () -> {
          otherSource.addPartition(List.of(), 1, 1);
          addPartition(invalidSource);
          clockJumpDecisions = Map.of("added/0:1", false);
          submitJob(addHaltingVersion("right", otherSource));
          assertHalted("Wrong version");
          submitJob(addHaltingVersion(isRemovedFirst ? null : "right", otherSource));
          assertHalted("Wrong version");

          int relocated = addSourceVersion("other", "other", invalidSource);
          assertThatThrownBy(() -> submitJob(relocated))
              .hasMessageContaining("Add --on-clock-jump added/0:1=unset");
          clockJumpDecisions = Map.of();
          submitJob(relocated);
          assertTotals("added", 1);
        });
  }

  @Test
  void refusesToRetainTheRejectionOfASourceThatIsAddedAgain() {
    runScript(
        () -> {
          otherSource.addPartition(List.of(), 1, 1);
          addPartition(invalidSource);
          clockJumpDecisions = Map.of("added/0:1", false);
          submitJob(addSourceVersion("right", "right", otherSource));
          upgradeJob(addSumVersion("total", Codecs.LONG));
          stopJob();

          int addedAgain = addSourceVersion("other", "other", invalidSource);
          assertThatThrownBy(() -> submitJob(addedAgain))
              .hasMessageContaining("Add --on-clock-jump added/0:1=unset");
          clockJumpDecisions = Map.of();
          submitJob(addedAgain);
          assertTotals("added", 1);
        });
  }

  @ParameterizedTest
  @CsvSource({"added/0:1, true", "added/1:1, false", "added/1:1, true"})
  void refusesToRetainAnyDecisionAtAnotherLocation(String key, boolean isAccepted) {
    runScript(
        () -> {
          otherSource.addPartition(List.of(), 1, 1);
          addPartition(invalidSource);
          clockJumpDecisions = Map.of(key, isAccepted);
          submitJob(addSourceVersion("right", "right", otherSource));
          upgradeJob(addSumVersion("total", Codecs.LONG));
          stopJob();

          int addedAgain = addSourceVersion("other", "other", invalidSource);
          assertThatThrownBy(() -> submitJob(addedAgain))
              .hasMessageContaining("Add --on-clock-jump " + key + "=unset");
          clockJumpDecisions = Map.of();
          submitJob(addedAgain);
          assertTotals("added", 1);
        });
  }

  @Test
  void refusesToReturnToALocationWhoseRejectionWasUnset() {
    runScript(
        () -> {
          otherSource.addPartition(List.of(), 1, 1);
          invalidSource.addPartition(List.of(), 1, 1);
          clockJumpDecisions = Map.of("added/0:1", false);
          int first = addHaltingVersion("right", otherSource);
          submitJob(first);
          clockJumpDecisions = Map.of();
          submitJob(addHaltingVersion("other", invalidSource));
          assertHalted("Wrong version");

          assertThatThrownBy(() -> submitJob(first))
              .hasMessageContaining("Add --on-clock-jump added/0:1=reject");
          clockJumpDecisions = Map.of("added/0:1", false);
          submitJob(first);
          assertHalted("Wrong version");
        });
  }

  @Test
  void returnsToAnEarlierLocationOnlyWithItsRejections() {
    runScript(
        () -> {
          otherSource.addPartition(List.of(), 1, 1);
          invalidSource.addPartition(List.of(), 1, 1);
          clockJumpDecisions = Map.of("added/0:1", false);
          int first = addHaltingVersion("right", otherSource);
          submitJob(first);
          clockJumpDecisions = Map.of("added/0:1", true);
          submitJob(addHaltingVersion("other", invalidSource));
          assertHalted("Wrong version");

          assertThatThrownBy(() -> submitJob(first))
              .hasMessageContaining("Add --on-clock-jump added/0:1=reject");
          clockJumpDecisions = Map.of("added/0:1", false);
          submitJob(first);
          assertHalted("Wrong version");

          // The location's own rejection is no obstacle when it is retained.
          clockJumpDecisions = Map.of("added/0:1", true);
          submitJob(addHaltingVersion("other", invalidSource));
          clockJumpDecisions = Map.of("added/0:1", false);
          submitJob(addHaltingVersion(null, invalidSource));
          submitJob(first);
          assertHalted("Wrong version");
        });
  }

  @Test
  void returnsToAnEarlierLocationOnlyWithItsAcceptances() {
    runScript(
        () -> {
          otherSource.addPartition(List.of(), 1, 1);
          invalidSource.addPartition(List.of(), 1, 1);
          clockJumpDecisions = Map.of("added/0:1", true);
          int first = addHaltingVersion("right", otherSource);
          submitJob(first);
          clockJumpDecisions = Map.of();
          submitJob(addHaltingVersion("other", invalidSource));
          assertHalted("Wrong version");

          assertThatThrownBy(() -> submitJob(first))
              .hasMessageContaining("Add --on-clock-jump added/0:1=accept");
          clockJumpDecisions = Map.of("added/0:1", true);
          submitJob(first);
          assertHalted("Wrong version");
        });
  }

  @Test
  void replacesFirstVersionThatHasSavedNoCheckpoint() {
    int failing = addFailingVersion();
    runScript(
        () -> {
          submitJob(failing);
          assertHalted("Wrong version");
          stopJob();
          submitJob(addSumVersion("total", new VersionedCodec(1)));
          assertTotals("totals", 1);
        });
  }

  @Test
  void resumesVersionOfTheParentUntilAForkHasSavedACheckpoint() {
    int first = addSumVersion("total", new VersionedCodec(1));
    runScript(
        () -> {
          submitJob("parent", first, Map.of(), null);
          long savepoint =
              client.sendRequest(control -> control.stopJob("parent"), TIMEOUT).orElseThrow();
          addPartition(source);
          sink = otherSink;
          submitJob(
              JOB_NAME,
              addFailingVersion(),
              Map.of("new-rate", "2"),
              new SavepointOrigin("parent", savepoint, false, false));
          assertHalted("Wrong version");

          assertThatThrownBy(() -> submitJob(addSumVersion("renamed", new VersionedCodec(1))))
              .hasMessageContaining("total, which would be lost");
          submitJob(first);
          assertTotals("totals", 2);
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restoresThePositionsOfAnUnreadSourceInTheRollbackOfAFork(boolean isRelocated) {
    runScript(
        () -> {
          otherSource.addPartition(List.of(), 1, 1);
          int first = addSourceVersion("right", "right", otherSource);
          submitJob("parent", first, Map.of(), null);
          long savepoint =
              client.sendRequest(control -> control.stopJob("parent"), TIMEOUT).orElseThrow();
          addPartition(source);
          sink = otherSink;
          submitJob(
              JOB_NAME,
              addHaltingVersion(isRelocated ? "right" : null, otherSource),
              Map.of(),
              new SavepointOrigin("parent", savepoint, false, false));
          if (isRelocated) {
            addPartition(invalidSource);
            submitJob(addHaltingVersion("other", invalidSource));
          }
          assertHalted("Wrong version");

          // Only the positions of the savepoint have the identity "right".
          assertThatThrownBy(() -> submitJob(addSourceVersion("right", "recreated", otherSource)))
              .hasMessageContaining("The input is not recreated");
          submitJob(first);
          addPartition(otherSource);
          assertTotals("added", 1);
        });
  }

  /** The restore point has two partitions at "other", and the checkpoint has one at "right". */
  @ParameterizedTest
  @ValueSource(strings = {"right", "other"})
  void continuesAStoredCheckpointAtEitherLocationOfAnUnreadSource(String location) {
    runScript(
        () -> {
          otherSource.addPartition(List.of(), 1, 1);
          invalidSource.addPartition(List.of(), 1, 1);
          invalidSource.addPartition(List.of(), 1, 1);
          submitJob(addSourceVersion("right", "right", otherSource));
          long savepoint = stopJob();
          addPartition(source);
          submitJob(addHaltingVersion("other", invalidSource));
          assertHalted("Wrong version");
          String jobId = client.findJobStatus(JOB_NAME).orElseThrow().id();
          SavepointOrigin origin = new SavepointOrigin(jobId, savepoint, false, true);
          sink = otherSink;

          int recreated = addSourceVersion(location, "recreated", otherSource);
          assertThatThrownBy(() -> submitJob("successor", recreated, Map.of(), origin))
              .hasMessageContaining("The input is not recreated");
          SimulatedSource<Long> input = location.equals("right") ? otherSource : invalidSource;
          submitJob("successor", addSourceVersion(location, location, input), Map.of(), origin);
          addPartition(input);
          assertTotals("totals", 2);
          assertTotals("added", 1);
        });
  }

  @Test
  void refusesAnotherKindOfStreamWhileOutputIsUnpublished() {
    int appends = addSumVersion("total", Codecs.LONG);
    runScript(
        () -> {
          sink.setRefusesCommits(true);
          submitJob(appends);
          cancelJob();
          sink.setRefusesCommits(false);

          assertThatThrownBy(() -> submitJob(addUpsertVersion("totals", true)))
              .hasMessageContaining("unpublished output");
          submitJob(appends);
          assertTotals("totals", 1);
        });
  }

  @Test
  void refusesKeyTypeThatMovesKeysBetweenOrderedShards() {
    runScript(
        () -> {
          submitJob(addUpsertVersion("totals", true));
          int textKeys = addUpsertVersion("totals", false);
          assertThatThrownBy(() -> upgradeJob(textKeys)).hasMessageContaining("other partitions");
          upgradeJob(addUpsertVersion("text-totals", false), "stream:text-totals");
          addPartition(source);
          assertThatThrownBy(() -> upgradeJob(textKeys)).hasMessageContaining("other partitions");
          upgradeJob(addUpsertVersion("totals", true), "stream:totals");
          addPartition(source);
          assertTotals("totals", 1, 3);
        });
  }

  @Test
  void releasesTheCodeOfReplacedVersionsAndEndedJobsOnAllWorkers() {
    runScript(
        () -> {
          submitJob(addSumVersion("total", Codecs.LONG));
          upgradeJob(addSumVersion("total", Codecs.LONG));
          addPartition(source);
          assertThat(countReachableDefinitions()).isEqualTo(WORKER_COUNT);

          stopJob();
          loop.sleepFor(TIMEOUT.toNanos());
          assertThat(countReachableDefinitions()).isZero();
        });
  }

  private void failUpgradeFrom(int version) {
    submitJob(version);
    stopJob();
    addPartition(source);
    submitJob(JOB_NAME, addFailingVersion(), Map.of("new-rate", "2"), null);
    assertHalted("Wrong version");
  }

  private void haltAtAddedSource(int version) {
    submitJob(version);
    invalidSource.addPartition(List.of(new LogEntry.Invalid<>("Not a number")), 1, 1);
    upgradeJob(addSourceVersion("wrong", "wrong", invalidSource));
    loop.sleepFor(TIMEOUT.toNanos());
    assertHalted("the record is invalid");
  }

  private int addSourceVersion(String location, String identity, Source<Long> input) {
    return addSourceVersion(location, identity, input, false);
  }

  private int addSourceVersion(
      String location, String identity, Source<Long> input, boolean isFailing) {
    return addVersion(
        (pipeline, _) -> {
          addSum(pipeline, "total", Codecs.LONG, 1).writeAppends("totals", Row.class);
          pipeline
              .readSource("added", new IdentifiedSource(location, identity, input))
              .mapRecords(
                  key -> {
                    if (isFailing) throw new JobHaltedException("Wrong version");
                    return new Row(key, 1);
                  })
              .writeAppends("added", Row.class);
        });
  }

  /** Halts at its first source's first record. It has a second source unless location is null. */
  private int addHaltingVersion(String location, Source<Long> input) {
    return addVersion(
        (pipeline, _) -> {
          addSum(pipeline, "total", Codecs.LONG, 1)
              .<Row>mapRecords(
                  _ -> {
                    throw new JobHaltedException("Wrong version");
                  })
              .writeAppends("totals", Row.class);
          if (location == null) return;
          pipeline
              .readSource("added", new IdentifiedSource(location, location, input))
              .mapRecords(key -> new Row(key, 1))
              .writeAppends("added", Row.class);
        });
  }

  private long countReachableDefinitions() {
    System.gc();
    return loadedDefinitions.stream()
        .map(WeakReference::get)
        .filter(Objects::nonNull)
        .mapToInt(System::identityHashCode)
        .distinct()
        .count();
  }

  private <T> List<T> rotateByBuild(List<T> elements) {
    List<T> rotated = new ArrayList<>(elements);
    Collections.rotate(rotated, buildCount);
    return rotated;
  }

  private int addVersion(BiConsumer<Pipeline, JobArguments> builder) {
    versions.add(builder);
    return versions.size() - 1;
  }

  private int addSumVersion(String stateName, Codec<Long> codec) {
    return addSumVersion(registry -> createSum(registry, stateName, codec, 1));
  }

  private int addSumVersion(Function<StateRegistry, KeyedFunction<Long, Long, Row>> factory) {
    return addVersion(
        (pipeline, _) -> addFunction(pipeline, factory).writeAppends("totals", Row.class));
  }

  /** Changes a schema, adds a state and a parameter, and fails at its first record. */
  private int addFailingVersion() {
    return addVersion(
        (pipeline, arguments) -> {
          arguments.getLong("new-rate", 1);
          addFunction(
                  pipeline,
                  registry -> {
                    registry.declareValueState("total", new VersionedCodec(2));
                    registry.declareValueState("added", Long.class);
                    return (_, _) -> {
                      throw new JobHaltedException("Wrong version");
                    };
                  })
              .writeAppends("totals", Row.class);
        });
  }

  private int addUpsertVersion(String stream, boolean hasLongKey) {
    RowFormat<Row> keyFormat =
        hasLongKey
            ? new RowFormat<Row>().withLong("key", Row::key)
            : new RowFormat<Row>().withString("key", row -> Long.toString(row.key()));
    return addVersion(
        (pipeline, _) ->
            addSum(pipeline, "total", Codecs.LONG, 1)
                .writeUpserts(stream, keyFormat.withLong("total", Row::total), "key"));
  }

  private DataStream<Row> addSum(
      Pipeline pipeline, String stateName, Codec<Long> codec, long amount) {
    return addFunction(pipeline, registry -> createSum(registry, stateName, codec, amount));
  }

  private DataStream<Row> addFunction(
      Pipeline pipeline, Function<StateRegistry, KeyedFunction<Long, Long, Row>> factory) {
    return pipeline
        .readSource("input", source)
        .partitionByKey(key -> key, Long.class, Long.class)
        .applyFunction("sum", factory);
  }

  private static KeyedFunction<Long, Long, Row> createSum(
      StateRegistry registry, String stateName, Codec<Long> codec, long amount) {
    ValueState<Long> totalState = registry.declareValueState(stateName, codec);
    return (key, context) -> {
      long total = totalState.getValueOrDefault(0L) + amount;
      totalState.setValue(total);
      context.emitRecord(new Row(key, total));
    };
  }

  private void runScript(Runnable script) {
    try (SimulatedCluster cluster =
        new SimulatedCluster(
            loop, new ClusterSettings(1, WORKER_COUNT, 1, 64 << 20, 0, 64 << 20))) {
      client = new ClusterClient(cluster);
      source = cluster.addSource(false);
      otherSource = cluster.addSource(false);
      invalidSource = cluster.addSource(false);
      sink = cluster.addSink(new SimulatedSink.Settings(2, false, 1));
      otherSink = cluster.addSink(new SimulatedSink.Settings(2, false, 1));
      cluster.startNodes(
          (definition, arguments) -> {
            loadedDefinitions.add(new WeakReference<>(definition));
            buildCount++;
            Pipeline pipeline = new Pipeline(createOrderedSink(sink));
            versions
                .get(Integer.parseInt(arguments.getRequiredSetting("version")))
                .accept(pipeline, arguments);
            return pipeline;
          });
      loop.runScenario(
          () -> {
            addPartition(source);
            script.run();
          });
    }
  }

  private static Sink createOrderedSink(Sink delegate) {
    return createProxy(
        Sink.class, delegate, (name, result) -> name.equals("isOrderedPerShard") ? true : result);
  }

  /** {@code resultMapper} gets the name and the result of each method of {@code delegate}. */
  private static <T> T createProxy(
      Class<T> type, T delegate, BiFunction<String, Object, Object> resultMapper) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (_, method, arguments) -> {
              try {
                return resultMapper.apply(method.getName(), method.invoke(delegate, arguments));
              } catch (InvocationTargetException exception) {
                throw exception.getCause();
              }
            }));
  }

  /** Adds one record for each key. */
  private void addPartition(SimulatedSource<Long> input) {
    input.addPartition(
        LongStream.range(0, KEY_COUNT).<LogEntry<Long>>mapToObj(LogEntry.Valid::new).toList(),
        1,
        1);
    loop.sleepFor(Duration.ofMinutes(1).toNanos());
  }

  private void submitJob(int version) {
    submitJob(JOB_NAME, version, Map.of(), null);
  }

  private void submitJob(
      String name, int version, Map<String, String> flags, SavepointOrigin origin) {
    JobSubmission submission = createSubmission(name, version, flags, origin);
    assertThat(
            client.sendRequest(
                control -> control.submitJob(submission).thenApply(_ -> true), TIMEOUT))
        .isPresent();
    loop.sleepFor(TIMEOUT.toNanos());
  }

  private void upgradeJob(int version, String... droppedNames) {
    JobSubmission submission =
        createSubmission(JOB_NAME, version, Map.of(), null).withDroppedNames(List.of(droppedNames));
    assertThat(
            client.sendRequest(
                control -> control.upgradeJob(submission).thenApply(_ -> true), TIMEOUT))
        .isPresent();
  }

  private JobSubmission createSubmission(
      String name, int version, Map<String, String> flags, SavepointOrigin origin) {
    Map<String, String> allFlags = new TreeMap<>(flags);
    allFlags.put("version", Integer.toString(version));
    return new JobSubmission(
        name,
        new JobDefinition(JOB_NAME, null, allFlags, "/", Map.of()),
        new JobSettings(WORKER_COUNT, 1000, WORKER_COUNT, clockJumpDecisions),
        true,
        origin);
  }

  private long stopJob() {
    return client.sendRequest(control -> control.stopJob(JOB_NAME), TIMEOUT).orElseThrow();
  }

  private void cancelJob() {
    assertThat(
            client.sendRequest(
                control -> control.cancelJob(JOB_NAME).thenApply(_ -> true), TIMEOUT))
        .isPresent();
  }

  private void assertHalted(String... messageParts) {
    JobStatus status = client.findJobStatus(JOB_NAME).orElseThrow();
    assertThat(status.message()).contains(messageParts);
    assertThat(status.state()).isEqualTo(JobState.HALTED);
  }

  /** Checks that {@code stream} has one row for each key and each of {@code totals}. */
  private void assertTotals(String stream, long... totals) {
    List<List<Object>> expectedRows = new ArrayList<>();
    for (long total : totals)
      LongStream.range(0, KEY_COUNT).forEach(key -> expectedRows.add(List.of(key, total)));
    assertThat(
            sink.getPublications().stream()
                .flatMap(publication -> publication.getRows(stream).stream()))
        .containsExactlyInAnyOrderElementsOf(expectedRows);
  }
}
