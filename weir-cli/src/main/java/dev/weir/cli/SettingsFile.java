package dev.weir.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.weir.api.ConfigurationException;
import dev.weir.api.JobArguments;
import dev.weir.cli.console.Failures;
import dev.weir.cli.job.JobFlags;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Expands {@code --settings FILE} into flags. Each line of the file is {@code name = value}, with
 * the name of a flag; the command then refuses an unknown or repeated one like any other flag.
 */
final class SettingsFile {
  static final String FLAG = "--settings";

  private static final Pattern LINE_PATTERN = Pattern.compile("([A-Za-z][\\w.-]*)\\h*=\\h*+(.*)");

  /** What other formats take for a comment or for syntax, and invisible characters at an end. */
  private static final Pattern AMBIGUOUS_TEXT =
      Pattern.compile(
          String.join(
              "|",
              "(^|\\h)[#;]|[#;](\\h|$)|\\h//|//\\h",
              "(^|=\\h?)[\"'\\p{Pi}\\p{Pf}\\u201A\\u201E]|^=",
              "^\\p{Cf}|\\p{Cf}$"));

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

    Set<String> givenNames = listGivenNames(expanded);
    List<String> lines = readLines(files.getFirst());
    for (int index = 0; index < lines.size(); index++) {
      String line = lines.get(index).replaceAll("^\\h++|(?<!\\h)\\h++$", "");
      if (line.isEmpty() || line.startsWith("#")) continue;
      Matcher matcher = LINE_PATTERN.matcher(line);
      if (!matcher.matches() || FLAG.equals("--" + matcher.group(1))) {
        throw new ConfigurationException(
            "Line %d of %s is invalid: expected NAME = VALUE, where NAME is a flag without its dashes"
                .formatted(index + 1, files.getFirst()));
      }
      if (AMBIGUOUS_TEXT.matcher(matcher.group(2)).find()) {
        throw new ConfigurationException(
            "Line %d of %s has a comment, quotes, a second = or an invisible character beside its value. Give a comment its own line that starts with #, and remove the rest; if it belongs to the value, pass --%s on the command line."
                .formatted(index + 1, files.getFirst(), matcher.group(1)));
      }
      if (!givenNames.contains(JobFlags.resolveName(matcher.group(1), matcher.group(2))))
        expanded.add("--" + matcher.group(1) + "=" + matcher.group(2));
    }
    return expanded;
  }

  /** Returns the flags that {@code arguments} set or unset, without their dashes. */
  private static Set<String> listGivenNames(List<String> arguments) {
    Set<String> names = new HashSet<>();
    for (int index = 0; index < arguments.size(); index++) {
      if (!arguments.get(index).startsWith("--")) continue;
      String[] nameAndValue = arguments.get(index).substring(2).split("=", 2);
      String nextArgument = index + 1 < arguments.size() ? arguments.get(index + 1) : "";
      String value = nameAndValue.length == 2 ? nameAndValue[1] : nextArgument;
      names.add(JobFlags.resolveName(nameAndValue[0], value));
      if (nameAndValue[0].equals("unset")) names.add(value);
    }
    return names;
  }

  /** Returns whether {@code arguments} have the flag {@code name}, with its dashes. */
  static boolean hasFlag(List<String> arguments, String name) {
    return arguments.stream().anyMatch(given -> given.equals(name) || given.startsWith(name + "="));
  }

  private static List<String> readLines(String file) {
    try {
      ByteBuffer bytes = ByteBuffer.wrap(JobArguments.readLocalFile(Path.of(file)));
      String text = UTF_8.newDecoder().decode(bytes).toString();
      return text.replaceFirst("^\uFEFF", "").lines().toList();
    } catch (CharacterCodingException exception) {
      throw new ConfigurationException(
          "%s=%s is not UTF-8; save it with that encoding".formatted(FLAG, file), exception);
    } catch (IOException exception) {
      throw new ConfigurationException(
          "Cannot read %s=%s: %s".formatted(FLAG, file, Failures.describeFailure(exception)),
          exception);
    }
  }
}
