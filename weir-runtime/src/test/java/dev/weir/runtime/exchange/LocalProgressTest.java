package dev.weir.runtime.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.runtime.exchange.ExchangeMessage.Progress;
import dev.weir.runtime.platform.Scheduler;
import dev.weir.runtime.protocol.AttemptId;
import dev.weir.runtime.protocol.Placement;
import dev.weir.runtime.protocol.WorkerAddress;
import dev.weir.runtime.spill.BufferBudget;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

/** One worker runs many tasks. */
class LocalProgressTest {
  private static final int TASK_COUNT = 400;

  private final List<Runnable> scheduledActions = new ArrayList<>();
  private final List<Long> deliveredWatermarks = new ArrayList<>();

  /** In the second round, each sender raises the minimum. */
  @Test
  void deliversOneWatermarkToEachTaskForEachCoalescingDelay() {
    Exchange exchange = createExchange();
    for (long watermark = 0; watermark < 2 * TASK_COUNT; watermark++) {
      exchange.sendProgress(
          exchange.getShuffle(1),
          (int) watermark % TASK_COUNT,
          List.of(),
          new Progress(Progress.NO_BARRIER, watermark, Pace.NO_BACKLOG, 0, 0));
    }
    while (!scheduledActions.isEmpty()) scheduledActions.removeFirst().run();

    assertThat(deliveredWatermarks.size()).isEqualTo(TASK_COUNT);
    assertThat(deliveredWatermarks).containsOnly((long) TASK_COUNT);
  }

  private Exchange createExchange() {
    Placement placement =
        new Placement(List.of(new WorkerAddress("", "0", "")), Collections.nCopies(TASK_COUNT, 0));
    Scheduler scheduler =
        (Scheduler)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {Scheduler.class},
                (_, method, arguments) -> {
                  if (method.getName().equals("scheduleNetworkAction"))
                    scheduledActions.add((Runnable) arguments[1]);
                  return 0L;
                });
    Exchange.Listener listener =
        (Exchange.Listener)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {Exchange.Listener.class},
                (_, method, arguments) ->
                    method.getName().equals("deliverMessage")
                        && deliveredWatermarks.add(((Progress) arguments[2]).watermark()));
    return new Exchange(
        new ExchangeLayout(
            new AttemptId("job", 1), placement, 0, 1, List.of(List.of(), List.of(0))),
        Routes.createRoutes(1),
        new BufferBudget(256 << 20),
        (_, _) -> true,
        scheduler,
        listener);
  }
}
