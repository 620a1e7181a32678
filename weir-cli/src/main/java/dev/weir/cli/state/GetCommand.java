package dev.weir.cli.state;

import com.fasterxml.jackson.databind.JsonNode;
import dev.weir.api.ConfigurationException;
import dev.weir.api.graph.JobGraph;
import dev.weir.api.graph.KeyedNode;
import dev.weir.api.graph.Node;
import dev.weir.api.graph.SourceNode;
import dev.weir.api.internal.table.StoredRow;
import dev.weir.api.internal.table.TableSchema;
import dev.weir.cli.client.ClusterOptions;
import dev.weir.cli.client.Result;
import dev.weir.cli.console.CommandException;
import dev.weir.cli.http.HttpStatuses;
import dev.weir.client.ReadException;
import dev.weir.client.StateAnswer;
import dev.weir.client.StateClient;
import dev.weir.client.StateQuery;
import dev.weir.runtime.checkpoint.CheckpointManifest;
import dev.weir.runtime.checkpoint.JobShape;
import dev.weir.runtime.checkpoint.SourceSnapshot;
import dev.weir.runtime.read.StateJson;
import dev.weir.state.KeyGroupRange;
import dev.weir.state.KeyGroups;
import dev.weir.state.KeyedStore;
import dev.weir.state.StateBackend;
import dev.weir.state.StateHandle;
import dev.weir.state.StateSettings;
import dev.weir.state.StoreSpec;
import dev.weir.state.TieredStateBackend;
import dev.weir.state.storage.ObjectNames;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * {@code weir state get}. A worker answers {@code --read}. For {@code --function}, the command
 * restores the key's key group into a private store.
 */
@Command(name = "get", description = "Print a read's answer for one key, or all its saved states.")
final class GetCommand extends CheckpointCommand {
  private static final int MAX_TIME_COUNT = 100_000;

  private record KeyState(long checkpoint, String function, String key, JsonNode states) {}

  @Option(
      names = "--function",
      paramLabel = "NAME",
      description = "Print the states of this keyed function at the latest saved checkpoint.")
  private String functionName = "";

  @Option(
      names = "--read",
      paramLabel = "NAME",
      description = "Print the answer of this read at the latest published checkpoint.")
  private String readName = "";

  @Option(
      names = "--min-checkpoint",
      paramLabel = "N",
      description = "With --read, wait until this checkpoint or a later one is published.")
  private long minCheckpoint;

  @Option(
      names = "--key",
      required = true,
      paramLabel = "KEY",
      description = "A number, a string, or a JSON object.")
  private String keyText = "";

  @Option(
      names = "--from",
      paramLabel = "TIME",
      description = "The first time of the history to read, such as 2027-01-04T00:00:00Z.")
  private @Nullable Instant firstTime;

  @Option(names = "--to", paramLabel = "TIME", description = "The last time to read, inclusive.")
  private @Nullable Instant lastTime;

  @Option(
      names = "--step",
      paramLabel = "DURATION",
      description = "With --function, time maps are read at the multiples of this. Default: 1m.")
  private Duration step = Duration.ofMinutes(1);

  @Override
  void checkOptions() {
    if (readName.isEmpty() == functionName.isEmpty())
      throw new ConfigurationException("Pass either --read NAME or --function NAME");
    if (readName.isEmpty() && minCheckpoint != 0)
      throw new ConfigurationException("--min-checkpoint needs --read");
    if ((firstTime == null) != (lastTime == null) && !readName.isEmpty())
      throw new ConfigurationException("A time range needs both --from and --to");
  }

  @Override
  Result readCluster(ClusterOptions options, String name) throws IOException, InterruptedException {
    if (readName.isEmpty()) return super.readCluster(options, name);
    StateQuery query = StateQuery.forKey(readName, keyText);
    if (firstTime != null && lastTime != null) query = query.withRange(firstTime, lastTime);
    try (StateClient client = options.connectStateClient(name)) {
      StateAnswer answer = client.readState(query, minCheckpoint);
      return new Result(
          answer,
          "Key %s of %s at checkpoint %d:%n%s"
              .formatted(keyText, readName, answer.checkpoint(), answer.value().toPrettyString()));
    } catch (ReadException exception) {
      throw new CommandException(
          HttpStatuses.getExitCode(exception.getStatus()), String.valueOf(exception.getMessage()));
    }
  }

  @Override
  Result readCheckpoint(SavedCheckpoint checkpoint) throws IOException {
    if (!readName.isEmpty())
      throw new ConfigurationException(
          "--read needs a running cluster; with --directory, pass --function");
    List<Long> times = listTimes();
    return applyToGraph(checkpoint, graph -> readKeyState(checkpoint, graph, times));
  }

  private Result readKeyState(SavedCheckpoint checkpoint, JobGraph graph, List<Long> times)
      throws IOException {
    KeyedNode<?, ?, ?> declaredNode = findFunction(graph);
    JobShape.OperatorShape shape =
        Objects.requireNonNull(checkpoint.manifest().shape().operators().get(functionName));
    KeyedNode<?, ?, ?> node = shape.adaptKeyCodec(declaredNode);
    byte[] key = KeyStateReader.encodeKey(node.partitioning().keyCodec(), keyText);
    try (StateBackend backend = createBackend();
        KeyedStore store = backend.openStore(createSpec(checkpoint, shape, key))) {
      Map<String, @Nullable Object> values = KeyStateReader.readStates(node, store, key, times);
      applyRereads(values, graph, checkpoint.manifest());
      JsonNode states = StateJson.convertValue(values);
      long number = checkpoint.manifest().checkpoint();
      return new Result(
          new KeyState(number, functionName, keyText, states),
          "Key %s of %s at checkpoint %d:%n%s"
              .formatted(keyText, functionName, number, states.toPrettyString()));
    }
  }

  /** A row that a reread has deleted stays in the state, so each reader must apply the rereads. */
  private static void applyRereads(
      Map<String, @Nullable Object> values, JobGraph graph, CheckpointManifest manifest) {
    for (SourceSnapshot saved : manifest.sources()) {
      String stateName = TableSchema.STATE_PREFIX + saved.name();
      if (!(values.get(stateName) instanceof StoredRow<?> row)) continue;
      for (Node node : graph.nodes()) {
        if (node instanceof SourceNode<?> table && table.name().equals(saved.name())) {
          var position = saved.listPositions().get(row.partition());
          values.put(stateName, row.applyRereads(table.source().getRereadHistory(position)));
        }
      }
    }
  }

  private static StateBackend createBackend() throws IOException {
    return new TieredStateBackend(
        new StateSettings(
            /* cacheDirectory= */ null, Runtime.getRuntime().maxMemory(), /* diskBudgetBytes= */ 0),
        action -> Thread.ofPlatform().daemon().start(action));
  }

  private StoreSpec createSpec(
      SavedCheckpoint checkpoint, JobShape.OperatorShape shape, byte[] key) {
    CheckpointManifest manifest = checkpoint.manifest();
    int keyGroup = KeyGroups.getKeyGroup(KeyGroups.hashKey(key, 0, key.length));
    KeyGroupRange range = new KeyGroupRange(keyGroup, keyGroup + 1);
    List<StateHandle> handles =
        manifest.operators().stream()
            .filter(operator -> operator.name().equals(functionName))
            .flatMap(operator -> operator.findHandles(range).stream())
            .toList();
    return new StoreSpec(
        manifest.jobId(),
        checkpoint.jobObjects(),
        "inspection",
        range,
        new ObjectNames.Namer(/* epoch= */ 0, /* nonce= */ ""),
        manifest.checkpoint() + 1,
        handles,
        shape.collectSchemas());
  }

  private KeyedNode<?, ?, ?> findFunction(JobGraph graph) {
    Map<String, KeyedNode<?, ?, ?>> nodesByName = listFunctions(graph);
    KeyedNode<?, ?, ?> node = nodesByName.get(functionName);
    if (node != null) return node;
    throw new ConfigurationException(
        "Unknown --function=%s: the job's keyed functions are %s"
            .formatted(functionName, nodesByName.keySet()));
  }

  private List<Long> listTimes() {
    if (firstTime == null && lastTime == null) return List.of();
    if (firstTime == null || lastTime == null || lastTime.isBefore(firstTime) || step.isZero()) {
      throw new ConfigurationException(
          "A time range needs --from, a --to that is not earlier, and a --step above 0");
    }
    long stepMillis = step.toMillis();
    long firstIndex = Math.ceilDiv(firstTime.toEpochMilli(), stepMillis);
    long lastIndex = Math.floorDiv(lastTime.toEpochMilli(), stepMillis);
    if (lastIndex - firstIndex >= MAX_TIME_COUNT) {
      throw new ConfigurationException(
          "The range has %d steps, which exceeds the limit of %d; pass a larger --step"
              .formatted(lastIndex - firstIndex + 1, MAX_TIME_COUNT));
    }
    return LongStream.rangeClosed(firstIndex, lastIndex)
        .mapToObj(index -> index * stepMillis)
        .toList();
  }
}
