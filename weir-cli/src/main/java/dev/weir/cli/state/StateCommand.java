package dev.weir.cli.state;

import picocli.CommandLine.Command;

/** {@code weir state}. */
@Command(
    description = "Read one key's state, or verify a job's latest saved checkpoint.",
    subcommands = {GetCommand.class, InspectCommand.class})
public final class StateCommand {}
