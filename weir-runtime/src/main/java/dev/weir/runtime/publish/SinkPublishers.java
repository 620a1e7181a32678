package dev.weir.runtime.publish;

import dev.weir.api.graph.NamedSink;
import dev.weir.api.graph.SourceNode;
import dev.weir.runtime.platform.Platform;
import dev.weir.runtime.protocol.Command;
import dev.weir.runtime.protocol.Report;
import dev.weir.runtime.protocol.StaleWriteCounter;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The publishers of all sinks of one attempt on one worker. None waits for another. */
public final class SinkPublishers {
  private final Map<String, SinkPublisher> publishersBySink = new LinkedHashMap<>();

  /** Any thread may call {@code reporter}. */
  public SinkPublishers(
      Platform platform,
      Command.Deploy deployment,
      List<NamedSink> sinks,
      List<SourceNode<?>> sources,
      StagedOutput stagedOutput,
      RowConverter converter,
      StaleWriteCounter staleWrites,
      Consumer<Report> reporter) {
    for (NamedSink sink : sinks) {
      publishersBySink.put(
          sink.name(),
          new SinkPublisher(
              platform, deployment, sink, sources, stagedOutput, converter, staleWrites, reporter));
    }
  }

  /** {@code previous} is from the {@link #detachSlot} of an earlier attempt. */
  public void preparePublication(@Nullable SessionSlot previous) {
    publishersBySink.values().forEach(publisher -> publisher.preparePublication(previous));
  }

  /** Requires a job with one sink whose primary is fixed. The caller closes the result. */
  public SessionSlot detachSlot() {
    return publishersBySink.values().iterator().next().detachSlot();
  }

  public void handleCommand(Command.PublicationCommand command) {
    Objects.requireNonNull(publishersBySink.get(command.sink()), command.sink())
        .handleCommand(command);
  }

  /** Returns {@link DeliveryTimer#measureWindowNanos} of each sink's current write, or 0. */
  public Map<String, Long> measureDeliveryNanos() {
    Map<String, Long> nanosBySink = new LinkedHashMap<>();
    publishersBySink.forEach(
        (sink, publisher) -> nanosBySink.put(sink, publisher.measureDeliveryNanos()));
    return nanosBySink;
  }

  /** Returns a number that rises while a write to {@code sink} makes progress. */
  public long getReadChunkCount(String sink) {
    return Objects.requireNonNull(publishersBySink.get(sink), sink).getReadChunkCount();
  }

  /** Returns a failure that affects neither the job nor its output. */
  public Optional<String> findWarning() {
    return publishersBySink.values().stream()
        .flatMap(publisher -> publisher.findWarning().stream())
        .findFirst();
  }

  public void close() {
    publishersBySink.values().forEach(SinkPublisher::close);
  }
}
