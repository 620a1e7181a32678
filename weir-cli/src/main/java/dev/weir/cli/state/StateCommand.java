package dev.weir.cli.state;

import dev.weir.cli.client.EraseCommand;
import picocli.CommandLine.Command;

/** {@code weir state}. */
@Command(
    description = "Read, verify, import, export or erase a job's state.",
    subcommands = {
      GetCommand.class,
      InspectCommand.class,
      ImportCommand.class,
      ExportCommand.class,
      EraseCommand.class
    })
public final class StateCommand {}
