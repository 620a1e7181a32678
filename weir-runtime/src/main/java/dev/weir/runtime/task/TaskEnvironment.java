package dev.weir.runtime.task;

import dev.weir.runtime.exchange.Exchange;
import dev.weir.runtime.platform.Platform;
import dev.weir.runtime.protocol.Command;
import dev.weir.runtime.publish.StagedOutput;
import dev.weir.runtime.spill.SpillStore;

/** What the tasks of one attempt on one worker share. */
public record TaskEnvironment(
    Command.Deploy deployment,
    ExecutionPlan plan,
    Platform platform,
    Exchange exchange,
    IntakeGate gate,
    SpillStore spills,
    StagedOutput stagedOutput,
    TaskListener listener) {}
