package dev.weir.cli.state;

import picocli.CommandLine.Command;

/** {@code weir state}. */
@Command(
    description = "Read, verify or import a job's state.",
    subcommands = {GetCommand.class, InspectCommand.class, ImportCommand.class})
public final class StateCommand {}
