package dev.weir.cli;

import dev.weir.api.ConfigurationException;
import dev.weir.api.Durations;
import dev.weir.cli.console.ByteCount;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneId;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import picocli.CommandLine;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.TypeConversionException;

/** Builds the parser: the subcommands, the options that all of them have, and the value syntax. */
final class CommandParser {
  private CommandParser() {}

  /** Returns a parser for the command {@code commandName}, or for all if that is a flag. */
  static CommandLine createParser(String commandName) {
    CommandSpec root = CommandSpec.create().name("weir").mixinStandardHelpOptions(true);
    root.usageMessage()
        .description("Runs stateful stream jobs with exactly-once output.")
        .footer("%nweir COMMAND --help lists a command's flags.");
    root.version(
        "weir "
            + Objects.requireNonNullElse(
                Main.class.getPackage().getImplementationVersion(), "(unpackaged)"));
    CommandLine parser = new CommandLine(root);
    selectCommands(commandName)
        .forEach(
            (name, type) -> parser.addSubcommand(name, addCommonOptions(new CommandLine(type))));
    return parser
        .setExpandAtFiles(false)
        .setPosixClusteredShortOptionsAllowed(false)
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setUsageHelpWidth(100)
        .setUsageHelpLongOptionsMaxWidth(32)
        .registerConverter(Duration.class, createConverter(Durations::parseDuration))
        .registerConverter(ByteCount.class, createConverter(ByteCount::parseByteCount))
        .registerConverter(
            Instant.class,
            createTimeConverter(Instant::parse, "a time such as 2027-01-04T00:00:00Z"))
        .registerConverter(
            ZoneId.class, createTimeConverter(ZoneId::of, "a time zone such as Europe/London"));
  }

  /** Reading a command's annotations takes time, so only the named one is selected. */
  private static Map<String, Class<?>> selectCommands(String commandName) {
    Map<String, Class<?>> commands = Commands.listCommands();
    if (commandName.startsWith("-")) return commands;
    if (!commands.containsKey(commandName)) {
      throw new ConfigurationException(
          "Unknown command '%s'; weir --help lists the commands".formatted(commandName));
    }
    commands.keySet().retainAll(Set.of(commandName));
    return commands;
  }

  private static CommandLine addCommonOptions(CommandLine command) {
    CommandSpec spec = command.getCommandSpec();
    spec.usageMessage().sortOptions(false).abbreviateSynopsis(true);
    command.getSubcommands().values().forEach(CommandParser::addCommonOptions);
    spec.addOption(
        OptionSpec.builder(SettingsFile.FLAG)
            .type(String.class)
            .paramLabel("FILE")
            .description("Read flags from a file of NAME = VALUE lines.")
            .build());
    if (spec.findOption("--help") == null) {
      spec.addOption(OptionSpec.builder("-h", "--help").usageHelp(true).hidden(true).build());
    }
    return command;
  }

  private static <T> ITypeConverter<T> createConverter(Function<String, T> parser) {
    return text -> {
      try {
        return parser.apply(text);
      } catch (IllegalArgumentException exception) {
        throw new TypeConversionException("'%s': %s".formatted(text, exception.getMessage()));
      }
    };
  }

  private static <T> ITypeConverter<T> createTimeConverter(
      Function<String, T> parser, String expectedForm) {
    return text -> {
      try {
        return parser.apply(text);
      } catch (DateTimeException _) {
        throw new TypeConversionException("'%s': expected %s".formatted(text, expectedForm));
      }
    };
  }
}
