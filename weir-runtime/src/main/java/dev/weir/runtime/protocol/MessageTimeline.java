package dev.weir.runtime.protocol;

import dev.weir.runtime.checkpoint.StagedPart;
import dev.weir.runtime.platform.Timeline;
import java.util.List;

/** Adds the messages that begin or end a phase on a worker to the {@link Timeline}. */
final class MessageTimeline {
  private MessageTimeline() {}

  static void logCommand(Command command) {
    if (!Timeline.isEnabled()) return;
    switch (command) {
      case Command.Deploy deploy ->
          Timeline.logEvent("deploy_received", "epoch", deploy.attempt().epoch());
      case Command.Trigger trigger ->
          Timeline.logEvent("trigger_received", "checkpoint", trigger.checkpoint());
      case Command.BeginPublication begin ->
          logTry(
              "begin_received",
              begin.attempt(),
              begin.tryNumber(),
              "checkpoint=" + begin.commit().checkpoint());
      case Command.WriteShards write ->
          logTry(
              "write_received", write.attempt(), write.tryNumber(), describeParts(write.parts()));
      default -> {}
    }
  }

  static void logReport(Report report) {
    if (!Timeline.isEnabled()) return;
    switch (report) {
      case Report.Restored restored ->
          Timeline.logEvent(
              "worker_restored",
              "epoch",
              restored.attempt().epoch(),
              "state_ms",
              restored.timings().stateMillis(),
              "read_bytes",
              restored.timings().readByteCount());
      case Report.Acknowledged acknowledged ->
          Timeline.logEvent("uploaded", "checkpoint", acknowledged.checkpoint());
      case Report.ShardsWritten written ->
          logTry("shards_written", written.attempt(), written.tryNumber(), "");
      default -> {}
    }
  }

  private static void logTry(String event, AttemptId attempt, long tryNumber, String fields) {
    Timeline.logEvent(
        "%s epoch=%d try=%d %s".formatted(event, attempt.epoch(), tryNumber, fields).strip());
  }

  private static String describeParts(List<StagedPart> parts) {
    return "rows=%d bytes=%d"
        .formatted(
            parts.stream().mapToLong(StagedPart::rowCount).sum(),
            parts.stream().mapToLong(StagedPart::length).sum());
  }
}
