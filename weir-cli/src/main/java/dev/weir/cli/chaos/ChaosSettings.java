package dev.weir.cli.chaos;

import dev.weir.cli.console.ByteCount;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The flags of {@link ChaosCommand}. */
record ChaosSettings(
    int faultCount,
    long seed,
    int rate,
    int meterCount,
    int workerCount,
    ByteCount stateMemory,
    Duration checkpointInterval,
    OutputKind outputKind,
    @Nullable String checkCommand,
    Duration maxOutage,
    List<String> jobFlags) {}
