package dev.weir.cli.state;

import picocli.CommandLine.Command;

/** {@code weir state}. */
@Command(
    description = "Read, verify, import or export a job's state.",
    subcommands = {
      GetCommand.class,
      InspectCommand.class,
      ImportCommand.class,
      ExportCommand.class
    })
public final class StateCommand {}
