package dev.weir.connectors.kafka.sink;

import dev.weir.api.ConfigurationException;
import dev.weir.api.internal.ColumnValues;
import dev.weir.api.sink.Column;
import dev.weir.api.sink.OutputSchema;
import dev.weir.connectors.kafka.sink.chunk.RecordEncoder;
import dev.weir.connectors.kafka.sink.client.CommittedRecordReader;
import dev.weir.connectors.kafka.sink.client.OutputTopics;
import dev.weir.connectors.kafka.sink.client.RetryingClient;
import dev.weir.connectors.kafka.sink.client.SinkSettings;
import dev.weir.connectors.kafka.sink.format.KeyFormat;
import dev.weir.connectors.kafka.sink.format.OutputOptions;
import dev.weir.connectors.kafka.sink.format.StreamBinding;
import dev.weir.connectors.kafka.sink.format.StreamBinding.RegisteredSchema;
import dev.weir.connectors.kafka.sink.format.StreamOptions;
import dev.weir.connectors.kafka.sink.format.ValueFormat;
import dev.weir.connectors.registry.DerivedSchema;
import dev.weir.connectors.registry.OutputSubject;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/**
 * Resolves the options of a sink's streams at a submission. Blocks.
 *
 * <p>Invariants: a stream that may have rows keeps its {@link StreamOptions}, and keeps its schema
 * id while it keeps its columns. No server is asked about such a stream. No schema is registered
 * before all streams have passed their checks.
 */
record StreamBinder(OutputOptions options, SinkSettings settings) {
  /** A job's last rows are followed only by markers, which may be repeated. */
  static final int TAIL_OFFSET_COUNT = 16;

  Map<String, String> bindStreams(
      List<OutputSchema<?>> streams, Map<String, String> savedBindings, boolean isTrial)
      throws IOException {
    options.checkStreamNames(streams.stream().map(OutputSchema::name).toList());
    Map<String, Map<Integer, Long>> startOffsets = new HashMap<>();
    Map<String, RegisteredSchema> schemas = new HashMap<>();
    Map<OutputSchema<?>, DerivedSchema> newSchemas = new HashMap<>();
    for (OutputSchema<?> stream : streams) {
      StreamOptions current = options.getStreamOptions(stream.name());
      String text = savedBindings.get(stream.name());
      StreamBinding saved = text == null ? null : StreamBinding.parseBinding(text);
      if (saved != null) checkUnchanged(stream.name(), saved.options(), current);
      checkKeyColumns(stream, current);
      startOffsets.put(
          stream.name(), saved == null ? readStartOffsets(stream, current) : saved.startOffsets());
      if (current.valueFormat() == ValueFormat.JSON) continue;
      RegisteredSchema kept = findKeptSchema(stream, saved);
      if (kept != null) schemas.put(stream.name(), kept);
      else newSchemas.put(stream, createSubject(stream).deriveCompatibleSchema());
    }
    if (isTrial) return Map.of();
    Map<String, String> bindings = new HashMap<>();
    for (OutputSchema<?> stream : streams) {
      DerivedSchema derived = newSchemas.get(stream);
      RegisteredSchema schema =
          derived == null
              ? schemas.get(stream.name())
              : new RegisteredSchema(
                  getRegistry(),
                  createSubject(stream).registerSchema(derived),
                  describeColumns(stream),
                  derived.fieldCodes());
      bindings.put(
          stream.name(),
          new StreamBinding(
                  options.getStreamOptions(stream.name()),
                  Objects.requireNonNull(startOffsets.get(stream.name())),
                  schema)
              .formatBinding());
    }
    return bindings;
  }

  private void checkUnchanged(String stream, StreamOptions saved, StreamOptions current) {
    Map<String, String> values = current.describeOptions();
    saved
        .describeOptions()
        .forEach(
            (name, savedValue) -> {
              if (savedValue.equals(values.get(name))) return;
              throw new ConfigurationException(
                  "The %s of the stream %s in %s cannot change from %s to %s, because the job has saved checkpoints with it, and the stream's keys would move or its consumers would fail. Keep the option, give the stream a sink with another prefix, or start a new job with a new output from a savepoint."
                      .formatted(name, stream, settings.location(), savedValue, values.get(name)));
            });
  }

  private static void checkKeyColumns(OutputSchema<?> stream, StreamOptions current) {
    List<? extends Column<?>> keys = stream.keyColumns();
    if (current.keyFormat() == KeyFormat.LONG
        && !keys.isEmpty()
        && !(keys.getFirst() instanceof Column.OfLong)) {
      throw new ConfigurationException(
          "The stream %1$s has key-format=long, but its key column %2$s is no integer. Set %1$s.key-format=text."
              .formatted(stream.name(), keys.getFirst().name()));
    }
    if (current.valueFormat() != ValueFormat.JSON
        && stream.format().deleteFlag() != null
        && keys.size() > 1) {
      throw new ConfigurationException(
          "The stream %1$s has deletes and %2$d key columns, but a tombstone identifies only the first. Give it one key column, or set %1$s.format=json."
              .formatted(stream.name(), keys.size()));
    }
  }

  /** Returns the ends of a named topic to which the job has never written. */
  private Map<Integer, Long> readStartOffsets(OutputSchema<?> stream, StreamOptions current)
      throws IOException {
    if (current.topic() == null) return Map.of();
    try (RetryingClient client = new RetryingClient(settings.location(), settings.clientConfig())) {
      List<TopicPartition> partitions =
          new OutputTopics(settings, client).listPartitions(stream.name());
      CommittedRecordReader reader = new CommittedRecordReader(client);
      Map<Integer, Long> offsets = new TreeMap<>();
      boolean hasRecords = false;
      for (var end :
          reader.readEndOffsets(partitions, IsolationLevel.READ_UNCOMMITTED).entrySet()) {
        if (end.getValue() == 0) continue;
        checkNoOtherJob(reader, end.getKey(), end.getValue());
        offsets.put(end.getKey().partition(), end.getValue());
        hasRecords =
            hasRecords
                || end.getKey().partition() > 0
                || end.getValue() > 1
                || reader.readStartOffset(end.getKey()) > 0
                || hasTailBatch(reader, end.getKey(), 1, (batch, _) -> !batch.isControlBatch());
      }
      if (offsets.containsKey(0))
        new TopicOwner(settings, client, current.topic()).checkNoOtherOwner();
      if (hasRecords
          && !stream.keyColumns().isEmpty()
          && current.partitioner() != StreamOptions.Partitioner.MURMUR2) {
        throw new ConfigurationException(
            "Topic %s has records, whose keys partitioner=weir would move to other partitions. Set %s.partitioner=murmur2."
                .formatted(current.topic(), stream.name()));
      }
      if (stream.isUpsert()) {
        for (TopicPartition partition : partitions) {
          Long end = offsets.get(partition.partition());
          if (end != null) checkKeyPartitions(reader, partition, end, partitions.size());
        }
      }
      return offsets;
    }
  }

  /** An upsert replaces only the earlier records of its own partition. */
  private static void checkKeyPartitions(
      CommittedRecordReader reader, TopicPartition partition, long endOffset, int partitionCount)
      throws IOException {
    if (!hasTailBatch(
        reader,
        partition,
        endOffset,
        (batch, _) -> hasMisplacedKey(batch, partition, partitionCount))) return;
    throw new ConfigurationException(
        "Partition %d of topic %s ends with a key that murmur2 assigns to another partition, so an upsert would leave the key's old value there. Its producer had another partitioner or partition count. Choose an empty topic."
            .formatted(partition.partition(), partition.topic()));
  }

  private static boolean hasMisplacedKey(
      RecordBatch batch, TopicPartition partition, int partitionCount) {
    if (batch.isControlBatch()) return false;
    for (Record record : batch) {
      if (record.hasKey()
          && StreamOptions.computePartition(Utils.toArray(record.key()), partitionCount)
              != partition.partition()) return true;
    }
    return false;
  }

  private static boolean hasTailBatch(
      CommittedRecordReader reader,
      TopicPartition partition,
      long endOffset,
      CommittedRecordReader.BatchMatcher matcher)
      throws IOException {
    long startOffset = Math.max(reader.readStartOffset(partition), endOffset - TAIL_OFFSET_COUNT);
    return reader
        .findBatch(partition, startOffset, endOffset, IsolationLevel.READ_UNCOMMITTED, matcher)
        .isPresent();
  }

  private static void checkNoOtherJob(
      CommittedRecordReader reader, TopicPartition partition, long endOffset) throws IOException {
    if (hasTailBatch(
        reader,
        partition,
        endOffset,
        (batch, _) -> RecordEncoder.readCheckpoint(batch).isPresent())) {
      throw new ConfigurationException(
          "Topic %s ends with rows of another Weir job, sink or stream, which have the header checkpoint. A topic belongs to one stream; choose another."
              .formatted(partition.topic()));
    }
  }

  /** Returns null if the stream needs a new schema. */
  private @Nullable RegisteredSchema findKeptSchema(
      OutputSchema<?> stream, @Nullable StreamBinding saved) throws IOException {
    RegisteredSchema schema = saved == null ? null : saved.schema();
    if (schema == null) return null;
    if (!schema.registry().equals(getRegistry()) && !createSubject(stream).hasSchema(schema.id())) {
      throw new ConfigurationException(
          "The registry of the stream %s cannot change from %s to %s, in which its subject lacks the schema id %d that its records have. Import the schemas with their ids first."
              .formatted(stream.name(), schema.registry(), getRegistry(), schema.id()));
    }
    return schema.columns().equals(describeColumns(stream))
        ? new RegisteredSchema(getRegistry(), schema.id(), schema.columns(), schema.fieldCodes())
        : null;
  }

  private String getRegistry() {
    return options.findRegistry().orElseThrow().toString();
  }

  private OutputSubject createSubject(OutputSchema<?> stream) {
    StreamOptions current = options.getStreamOptions(stream.name());
    return new OutputSubject(
        options.findRegistry().orElseThrow(),
        Objects.requireNonNullElse(
            current.subject(), settings.getTopicName(stream.name()) + "-value"),
        () -> settings.clientConfig().createClient(settings.location(), properties -> properties),
        current.valueFormat() == ValueFormat.CONFLUENT_AVRO
            ? OutputSubject.SchemaType.AVRO
            : OutputSubject.SchemaType.PROTOBUF,
        Objects.requireNonNullElse(current.recordName(), stream.name().replaceAll("\\W", "_")),
        stream);
  }

  private static List<String> describeColumns(OutputSchema<?> stream) {
    return stream.format().columns().stream()
        .map(
            column ->
                column.name()
                    + " "
                    + ColumnValues.Type.fromColumn(column)
                    + (stream.format().nullFlags().containsKey(column.name()) ? " NULL" : ""))
        .toList();
  }
}
