package dev.weir.runtime.staging;

import dev.weir.runtime.publish.StagedOutput;
import dev.weir.runtime.spill.SpillStore;
import java.util.Map;

/**
 * What the output stagers of one attempt on one worker share.
 *
 * @param shardCounts by output stream
 */
public record StagingContext(
    EncoderFactory encoderFactory,
    Map<String, Integer> shardCounts,
    int parallelism,
    long firstCheckpoint,
    IntakeGate gate,
    SpillStore spills,
    StagedOutput stagedOutput) {}
