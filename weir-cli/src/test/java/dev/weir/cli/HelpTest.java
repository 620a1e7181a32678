package dev.weir.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.cli.testing.ProcessTest;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

class HelpTest extends ProcessTest {
  @Test
  void printsHelpAndNamesWhatWasExpected() throws Exception {
    assertThat(weir.runCommand("help")).contains("Commands:", "submit");
    assertThat(weir.runCommand("help run")).contains("--directory=STATE", "--input=LOCATION");
    weir.tryCommand("stauts").assertFailure(2, "Unknown command 'stauts'");
    weir.tryCommand("cluster").assertFailure(2, "weir cluster start|stop");
    weir.tryCommand("generate --output input --rounds 1 --start yesterday")
        .assertFailure(2, "expected a time such as");
  }

  @Test
  void describesEveryVisibleArgument() {
    List<String> undescribedArguments =
        streamCommands(CommandParser.createParser("--help"))
            .map(CommandLine::getCommandSpec)
            .filter(command -> !command.usageMessage().hidden())
            .flatMap(
                command ->
                    command.args().stream()
                        .filter(
                            argument -> !argument.hidden() && argument.description().length == 0)
                        .map(argument -> command.qualifiedName() + ": " + argument))
            .toList();

    assertThat(undescribedArguments).isEmpty();
  }

  private static Stream<CommandLine> streamCommands(CommandLine command) {
    return Stream.concat(
        Stream.of(command),
        command.getSubcommands().values().stream().flatMap(HelpTest::streamCommands));
  }
}
