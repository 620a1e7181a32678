package dev.weir.cli.chaos;

import dev.weir.cli.console.ByteCount;
import dev.weir.tools.io.RowStream;
import java.time.Duration;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The flags of {@link ChaosCommand}. The first of {@code streamsByOutput} is the default sink. */
record ChaosSettings(
    int faultCount,
    long seed,
    int rate,
    int meterCount,
    int workerCount,
    ByteCount stateMemory,
    Duration checkpointInterval,
    SequencedMap<OutputKind, Set<RowStream>> streamsByOutput,
    @Nullable String checkCommand,
    Duration maxOutage,
    List<String> jobFlags) {}
