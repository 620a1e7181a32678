package dev.weir.runtime.task;

import dev.weir.runtime.checkpoint.JobShape;
import dev.weir.runtime.exchange.Exchange;
import dev.weir.runtime.exchange.ExchangeLayout;
import dev.weir.runtime.platform.Platform;
import dev.weir.runtime.publish.StagedOutput;
import dev.weir.runtime.spill.SpillStore;
import dev.weir.runtime.staging.EncoderFactory;
import dev.weir.runtime.staging.IntakeGate;
import dev.weir.runtime.staging.StagingContext;
import dev.weir.runtime.task.table.WorkerTables;
import dev.weir.state.storage.ObjectNames;

/** What the tasks of one attempt on one worker share. */
public record TaskEnvironment(
    ExchangeLayout layout,
    ExecutionPlan plan,
    Platform platform,
    Exchange exchange,
    IntakeGate gate,
    ObjectNames.Namer namer,
    SpillStore spills,
    StagedOutput stagedOutput,
    JobShape shape,
    WorkerTables tables,
    TaskListener listener) {
  StagingContext createStagingContext() {
    return new StagingContext(
        EncoderFactory.createFactory(plan.getGraph(), shape),
        shape.computeStagedShardCounts(),
        layout.placement().getParallelism(),
        layout.firstCheckpoint(),
        gate,
        spills,
        stagedOutput);
  }
}
