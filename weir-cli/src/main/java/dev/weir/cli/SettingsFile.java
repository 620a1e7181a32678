package dev.weir.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.weir.api.ConfigurationException;
import dev.weir.api.JobArguments;
import dev.weir.cli.console.Failures;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Expands {@code --settings FILE} into flags. Each line of the file is {@code name = value}, with
 * the name of a flag; the command then refuses an unknown or repeated one like any other flag.
 */
final class SettingsFile {
  static final String FLAG = "--settings";

  private static final Pattern LINE_PATTERN = Pattern.compile("([A-Za-z][\\w.-]*)\\s*=\\s*(.*)");

  private SettingsFile() {}

  /**
   * Returns {@code arguments} with the file's settings added. The command line takes precedence.
   */
  static List<String> expandArguments(List<String> arguments) {
    List<String> expanded = new ArrayList<>();
    List<String> files = new ArrayList<>();
    for (int index = 0; index < arguments.size(); index++) {
      String argument = arguments.get(index);
      if (argument.equals(FLAG) && index + 1 < arguments.size()) files.add(arguments.get(++index));
      else if (argument.startsWith(FLAG + "=")) files.add(argument.substring(FLAG.length() + 1));
      else expanded.add(argument);
    }
    if (files.size() > 1) throw new ConfigurationException(FLAG + " is given more than once");
    if (files.isEmpty()) return expanded;

    List<String> lines = readLines(files.getFirst());
    for (int index = 0; index < lines.size(); index++) {
      String line = lines.get(index).strip();
      if (line.isEmpty() || line.startsWith("#")) continue;
      Matcher matcher = LINE_PATTERN.matcher(line);
      if (!matcher.matches() || FLAG.equals("--" + matcher.group(1))) {
        throw new ConfigurationException(
            "Line %d of %s is invalid: expected NAME = VALUE, where NAME is a flag without its dashes"
                .formatted(index + 1, files.getFirst()));
      }
      String flag = "--" + matcher.group(1);
      if (!hasFlag(arguments, flag)) {
        expanded.add(flag + "=" + matcher.group(2));
      }
    }
    return expanded;
  }

  /** Returns whether {@code arguments} have the flag {@code name}, with its dashes. */
  static boolean hasFlag(List<String> arguments, String name) {
    return arguments.stream().anyMatch(given -> given.equals(name) || given.startsWith(name + "="));
  }

  private static List<String> readLines(String file) {
    try {
      String text = new String(JobArguments.readLocalFile(Path.of(file)), UTF_8);
      return text.replaceFirst("^\uFEFF", "").lines().toList();
    } catch (IOException exception) {
      throw new ConfigurationException(
          "Cannot read %s=%s: %s".formatted(FLAG, file, Failures.describeFailure(exception)),
          exception);
    }
  }
}
