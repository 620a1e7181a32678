package dev.weir.cli.job;

import dev.weir.runtime.restore.DroppedNames;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Option;

/** What a command declares about its change to saved state. No later command inherits it. */
public final class ChangeOptions {
  @Option(
      names = "--unset",
      paramLabel = "FLAG",
      description = "Remove a job flag, named without dashes. May be repeated.")
  private List<String> unsetFlags = new ArrayList<>();

  // Off by default, because code cannot be compared, and saved results are not recomputed. Turn it
  // on after checking the change. See journal/admission-of-saved-state.md.
  @Option(
      names = "--functions-unchanged",
      description =
          "Declare that a new jar or parameter changes no function of a change stream, and no start selector of groupUntil.")
  private boolean areFunctionsUnchanged;

  public List<String> getUnsetFlags() {
    return unsetFlags;
  }

  /** Returns the unset flags as {@link DroppedNames} has them. */
  public List<String> listDroppedFlags() {
    return unsetFlags.stream().map(DroppedNames.FLAG_PREFIX::concat).toList();
  }

  public boolean areFunctionsUnchanged() {
    return areFunctionsUnchanged;
  }
}
