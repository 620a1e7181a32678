package dev.weir.cli.http;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.weir.runtime.control.ClusterStatus;
import dev.weir.runtime.control.JobState;
import dev.weir.runtime.control.JobStatus;
import java.util.function.UnaryOperator;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/**
 * The status for the viewer token, which must reveal no key and no record. Any exception, server
 * response or cause of a halt may quote one, so none of them is shown.
 */
final class ViewerStatus {
  private static final String HINT = " (weir status has the details)";
  private static final Pattern POSITION =
      Pattern.compile("partition=[\\w/-]{1,80} offset=\\d{1,19}");

  /** The engine's own words end at a hot key, or where they quote a failure. */
  private static final Pattern QUOTATION =
      Pattern.compile("(: | Most of its records have the key ).*", Pattern.DOTALL);

  private ViewerStatus() {}

  static JsonNode redactCluster(ClusterStatus status) {
    ObjectNode tree = ApiJson.convertToTree(status);
    tree.putArray("jobs").addAll(status.jobs().stream().map(ViewerStatus::redactJob).toList());
    return tree;
  }

  static JsonNode redactJob(JobStatus job) {
    ObjectNode tree = ApiJson.convertToTree(job);
    tree.put(
        "message",
        job.state() == JobState.HALTED
            ? redactHalt(job.message())
            : redactQuotation(job.message()));
    replaceTexts(tree.get("halts"), "cause", ViewerStatus::redactHalt);
    replaceTexts(tree.get("recoveries"), "cause", ViewerStatus::redactQuotation);
    replaceTexts(tree.get("sinks"), "failure", ViewerStatus::redactQuotation);
    replaceTexts(tree.get("stages"), "hot_key", key -> key.isEmpty() ? "" : "(hidden)");
    return tree;
  }

  private static void replaceTexts(
      JsonNode elements, String field, UnaryOperator<String> redaction) {
    for (JsonNode element : elements)
      ((ObjectNode) element).put(field, redaction.apply(element.get(field).asText()));
  }

  private static String redactHalt(String cause) {
    return "The job has halted"
        + POSITION
            .matcher(cause)
            .results()
            .findFirst()
            .map(MatchResult::group)
            .map(" at "::concat)
            .orElse("")
        + HINT;
  }

  private static String redactQuotation(String text) {
    return QUOTATION.matcher(text).replaceFirst(HINT);
  }
}
