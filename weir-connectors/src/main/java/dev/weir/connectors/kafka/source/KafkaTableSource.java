package dev.weir.connectors.kafka.source;

import dev.weir.api.JobArguments;
import dev.weir.api.internal.table.TableFormats;
import dev.weir.api.source.InputFormat;
import dev.weir.api.source.OffsetListener;
import dev.weir.api.source.PartitionPosition;
import dev.weir.api.source.RereadHistory;
import dev.weir.api.source.Source;
import dev.weir.api.source.SourceReader;
import dev.weir.connectors.kafka.BrokerClient;
import dev.weir.connectors.kafka.KafkaClientConfig;
import dev.weir.connectors.kafka.KafkaLocation;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntUnaryOperator;
import org.apache.kafka.common.requests.ListOffsetsRequest;

/** The changes of a table in one Kafka topic, which may be compacted. */
public final class KafkaTableSource<T> implements Source<T> {
  private final KafkaLocation location;
  private final KafkaClientConfig config;
  private final boolean isBounded;
  private final KafkaSource<T> topic;
  private final KafkaSource<T> rereadTopic;

  public KafkaTableSource(
      InputOptions options,
      KafkaClientConfig config,
      InputFormat<T> format,
      JobArguments arguments) {
    if (options.findOption("start", text -> text).isPresent())
      throw options.createError("start", "a table is always read from its first offset");
    location = options.getLocation();
    // Only the leader epoch tells whether a reread used the same replica.
    this.config = config.excludeFollowers();
    isBounded = arguments.getBoolean("bounded");
    InputFormat<T> changeFormat =
        options
            .findOption("key-format", name -> TableFormats.applyKeyFormat(format, name))
            .orElse(format);
    topic = new KafkaSource<>(options, this.config, changeFormat, arguments, /* isTable= */ true);
    InputFormat<T> rereadFormat = RereadFormat.createFormat(changeFormat);
    rereadTopic =
        new KafkaSource<>(options, this.config, rereadFormat, arguments, /* isTable= */ true);
  }

  @Override
  public String describeLocation() {
    return topic.describeLocation();
  }

  @Override
  public boolean isBounded() {
    return isBounded;
  }

  @Override
  public List<PartitionPosition> discoverPartitions(List<PartitionPosition> savedPositions)
      throws IOException {
    List<PartitionPosition> found = topic.discoverPartitions(unwrapPositions(savedPositions));
    List<PartitionPosition> positions = new ArrayList<>(savedPositions);
    for (PartitionPosition added : found.subList(savedPositions.size(), found.size()))
      positions.add(
          TablePosition.createStart(added, savedPositions.isEmpty()).encodePosition(false));
    return positions;
  }

  @Override
  public void checkReachable(List<PartitionPosition> savedPositions) throws IOException {
    checkReachable(savedPositions, _ -> 0);
  }

  @Override
  public void checkReachable(
      List<PartitionPosition> savedPositions, IntUnaryOperator taskByPartition) throws IOException {
    topic.checkReachable(unwrapPositions(savedPositions), taskByPartition);
  }

  @Override
  public Optional<Map<Integer, Long>> fetchEndOffsets(List<PartitionPosition> savedPositions)
      throws IOException {
    return topic.fetchEndOffsets(unwrapPositions(savedPositions));
  }

  @Override
  public Optional<OffsetListener> findOffsetListener() {
    return topic.findOffsetListener();
  }

  @Override
  public SourceReader<T> openReader(List<PartitionPosition> positions, Runnable dataListener)
      throws IOException {
    BackgroundCalls.Call<SourceReader<T>> opener =
        () ->
            new KafkaTableReader<>(
                new TopicLog(unwrapPositions(positions), dataListener),
                positions.stream().map(TablePosition::decodePosition).toList(),
                isBounded,
                dataListener);
    try {
      return opener.computeResult();
    } catch (IOException outage) {
      return new DeferredReader<>(opener, positions, outage, dataListener);
    }
  }

  @Override
  public RereadHistory getRereadHistory(PartitionPosition position) {
    return TablePosition.decodePosition(position).history();
  }

  @Override
  public boolean isRereadDue(PartitionPosition position) {
    return TablePosition.decodePosition(position).lastGapOffset() != TablePosition.NO_GAP;
  }

  private static List<PartitionPosition> unwrapPositions(List<PartitionPosition> positions) {
    return positions.stream()
        .map(position -> TablePosition.decodePosition(position).logPosition())
        .toList();
  }

  private final class TopicLog implements TableLog<T> {
    private final List<KafkaPosition> savedPositions;
    private final Runnable dataListener;

    TopicLog(List<PartitionPosition> positions, Runnable dataListener) {
      savedPositions = positions.stream().map(KafkaPosition::decodePosition).toList();
      this.dataListener = dataListener;
    }

    @Override
    public Map<Integer, Observation> observePartitions() throws IOException {
      try (BrokerClient client = new BrokerClient(location, config)) {
        TopicInspector inspector = new TopicInspector(client, location);
        TopicMetadata metadata = inspector.describeConfirmedTopic(savedPositions);
        List<Integer> partitions = savedPositions.stream().map(KafkaPosition::partition).toList();
        Map<Integer, Long> firstOffsets =
            inspector.listOffsets(metadata, partitions, ListOffsetsRequest.EARLIEST_TIMESTAMP);
        Map<Integer, Long> endOffsets =
            new CommittedEndSearch(inspector, metadata).findEndOffsets(partitions);
        Map<Integer, Observation> observations = new HashMap<>();
        for (int partition : partitions) {
          long firstOffset = KafkaSource.getOffset(firstOffsets, partition);
          observations.put(
              partition,
              new Observation(
                  inspector.getLeader(metadata, partition).epoch(),
                  KafkaPosition.createUnbounded(
                          metadata.identity(), partition, firstOffset, KafkaPosition.NO_EPOCH)
                      .encodePosition(false),
                  KafkaSource.getOffset(endOffsets, partition)));
        }
        return observations;
      }
    }

    @Override
    public SourceReader<T> openReader(List<PartitionPosition> positions, GapPolicy gapPolicy)
        throws IOException {
      return topic.openReader(positions, InputMemory.PROCESS, gapPolicy, dataListener);
    }

    @Override
    public SourceReader<T> openRereader(List<PartitionPosition> positions) throws IOException {
      return rereadTopic.openReader(positions, InputMemory.PROCESS, (_, _) -> true, dataListener);
    }
  }
}
