package dev.weir.connectors.kafka.source;

import dev.weir.api.JobArguments;
import dev.weir.api.internal.table.TableFormats;
import dev.weir.api.source.InputFormat;
import dev.weir.api.source.OffsetListener;
import dev.weir.api.source.PartitionPosition;
import dev.weir.api.source.Source;
import dev.weir.api.source.SourceReader;
import dev.weir.connectors.kafka.BrokerClient;
import dev.weir.connectors.kafka.KafkaClientConfig;
import dev.weir.connectors.kafka.KafkaLocation;
import dev.weir.connectors.kafka.MonotonicTime;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.requests.ListOffsetsRequest;

/** The changes of a table in one Kafka topic, which may be compacted. */
public final class KafkaTableSource<T> implements Source<T> {
  private final KafkaLocation location;
  private final KafkaClientConfig config;
  private final boolean isBounded;
  private final KafkaSource<T> topic;

  public KafkaTableSource(
      InputOptions options,
      KafkaClientConfig config,
      InputFormat<T> format,
      JobArguments arguments) {
    if (options.findOption("start", text -> text).isPresent())
      throw options.createError("start", "a table is always read from its first offset");
    location = options.getLocation();
    this.config = config;
    isBounded = arguments.getBoolean("bounded");
    InputFormat<T> changeFormat =
        options
            .findOption("key-format", name -> TableFormats.applyKeyFormat(format, name))
            .orElse(format);
    topic = new KafkaSource<>(options, config, changeFormat, arguments, /* isTable= */ true);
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
    if (isBounded && !savedPositions.isEmpty()) return savedPositions;
    List<PartitionPosition> positions = new ArrayList<>(savedPositions);
    for (PartitionPosition added : found.subList(savedPositions.size(), found.size()))
      positions.add(TombstoneWindow.UNREAD.wrapPosition(added, false));
    return positions;
  }

  @Override
  public void checkReachable(List<PartitionPosition> savedPositions) throws IOException {
    topic.checkReachable(unwrapPositions(savedPositions));
  }

  @Override
  public Optional<OffsetListener> findOffsetListener() {
    return topic.findOffsetListener();
  }

  @Override
  public SourceReader<T> openReader(List<PartitionPosition> positions, Runnable dataListener)
      throws IOException {
    NonDecreasingClock clock =
        new NonDecreasingClock(System::currentTimeMillis, MonotonicTime.INSTANCE::milliseconds);
    return new KafkaTableReader<>(
        expireWindows(positions),
        isBounded,
        clock,
        () -> observeTopic(positions, clock.getEpochMillis()),
        (starts, gapPolicy) ->
            topic.openReader(starts, InputMemory.PROCESS, gapPolicy, dataListener),
        dataListener);
  }

  /**
   * Empties each window after whose end an unread record was written. The log thus bounds the time
   * since the save even if this machine's wall clock stood still while it was off.
   */
  private List<PartitionPosition> expireWindows(List<PartitionPosition> positions)
      throws IOException {
    try (BrokerClient client = new BrokerClient(location, config)) {
      TopicInspector inspector = new TopicInspector(client, location);
      TopicMetadata metadata = describeTopic(inspector, positions);
      List<PartitionPosition> checkedPositions = new ArrayList<>();
      for (PartitionPosition position : positions) {
        TombstoneWindow window = TombstoneWindow.decodeWindow(position);
        int partition = position.partition();
        boolean hasEnded =
            !window.equals(TombstoneWindow.UNREAD)
                && inspector
                        .listOffsets(metadata, List.of(partition), window.computeEndMillis())
                        .getOrDefault(partition, -1L)
                    >= position.offset();
        checkedPositions.add(
            hasEnded
                ? window
                    .limitRetention(0)
                    .wrapPosition(TombstoneWindow.unwrapPosition(position), position.isFinished())
                : position);
      }
      return checkedPositions;
    }
  }

  private static TopicMetadata describeTopic(
      TopicInspector inspector, List<PartitionPosition> positions) throws IOException {
    return inspector.describeConfirmedTopic(
        unwrapPositions(positions).stream().map(KafkaPosition::decodePosition).toList());
  }

  private KafkaTableReader.Observation observeTopic(
      List<PartitionPosition> positions, long startMillis) throws IOException {
    try (BrokerClient client = new BrokerClient(location, config)) {
      TopicInspector inspector = new TopicInspector(client, location);
      TopicMetadata metadata = describeTopic(inspector, positions);
      String retention = inspector.fetchConfig(TopicConfig.DELETE_RETENTION_MS_CONFIG);
      return new KafkaTableReader.Observation(
          new TombstoneWindow(startMillis, retention.isEmpty() ? 0 : Long.parseLong(retention)),
          inspector.listOffsets(
              metadata,
              positions.stream().map(PartitionPosition::partition).toList(),
              ListOffsetsRequest.LATEST_TIMESTAMP));
    }
  }

  private static List<PartitionPosition> unwrapPositions(List<PartitionPosition> positions) {
    return positions.stream().map(TombstoneWindow::unwrapPosition).toList();
  }
}
