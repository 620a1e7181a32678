package dev.weir.runtime.control;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.weir.api.ConfigurationException;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A request to start a job, or to continue one that is not running.
 *
 * @param isUpgrade whether parameters may differ from the saved ones; they may only if the job was
 *     stopped with a savepoint
 * @param origin the savepoint whose state a new job starts with, or null
 * @param baseDigest the {@link Stored#digest} of the submission from which this one is derived, or
 *     null if this one replaces any submission
 * @param stored set only in the leader's response; ignored in a request
 * @param droppedNames what this command gives up; see {@link dev.weir.runtime.restore.DroppedNames}
 * @param areFunctionsUnchanged declares that a new jar or parameter changes no function whose
 *     results are saved, such as the filter of a change stream
 */
public record JobSubmission(
    String name,
    JobDefinition definition,
    JobSettings settings,
    boolean isUpgrade,
    @Nullable SavepointOrigin origin,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String baseDigest,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Stored stored,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> droppedNames,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean areFunctionsUnchanged) {
  /** The refusal of a submission whose {@code baseDigest} is outdated. */
  public static final String CONFLICT_MESSAGE =
      "Another request has changed the job since its submission was read; repeat the change";

  private static final Pattern NAME_PATTERN = Pattern.compile("[A-Za-z0-9][A-Za-z0-9_.-]{0,62}");

  /**
   * What the job's record adds to its submission.
   *
   * @param digest identifies the definition and the settings
   * @param origin the checkpoint from which the job has started, with a job id as its {@code
   *     jobName}
   */
  public record Stored(String digest, @Nullable SavepointOrigin origin) {}

  public JobSubmission(
      String name,
      JobDefinition definition,
      JobSettings settings,
      boolean isUpgrade,
      @Nullable SavepointOrigin origin) {
    this(name, definition, settings, isUpgrade, origin, null, null, List.of(), false);
  }

  public JobSubmission withDroppedNames(List<String> names) {
    return new JobSubmission(
        name,
        definition,
        settings,
        isUpgrade,
        origin,
        baseDigest,
        stored,
        names,
        areFunctionsUnchanged);
  }

  public JobSubmission withFunctionsUnchanged(boolean isDeclared) {
    return new JobSubmission(
        name,
        definition,
        settings,
        isUpgrade,
        origin,
        baseDigest,
        stored,
        droppedNames,
        isDeclared);
  }

  public JobSubmission {
    droppedNames = List.copyOf(Objects.requireNonNullElse(droppedNames, List.of()));
    if (!isValidName(name)) {
      throw new ConfigurationException(
          "Invalid job name: expected 1 to 63 letters, digits, '.', '-' or '_', starting with a letter or digit");
    }
    settings = settings.withMemoryDeclared();
  }

  public static boolean isValidName(String name) {
    return NAME_PATTERN.matcher(name).matches();
  }
}
