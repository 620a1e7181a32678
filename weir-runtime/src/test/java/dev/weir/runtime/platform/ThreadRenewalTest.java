package dev.weir.runtime.platform;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class ThreadRenewalTest {
  @Test
  void endsTheThreadsOfEachExecutor() throws Exception {
    try (ThreadScheduler scheduler = new ThreadScheduler(2)) {
      for (Executor executor : listExecutors(scheduler)) {
        Thread thread = CompletableFuture.supplyAsync(Thread::currentThread, executor).join();
        scheduler.renewThreads();
        assertThat(thread.join(Duration.ofSeconds(30))).as(thread.getName()).isTrue();
      }
    }
  }

  @Test
  void runsEachActionThatIsSubmittedDuringRenewals() throws Exception {
    int roundCount = 2_000;
    try (ThreadScheduler scheduler = new ThreadScheduler(2)) {
      List<Executor> executors = listExecutors(scheduler);
      CountDownLatch pendingActions = new CountDownLatch(roundCount * executors.size());
      CompletableFuture<Void> submission =
          CompletableFuture.runAsync(
              () -> {
                for (int round = 0; round < roundCount; round++)
                  executors.forEach(executor -> executor.execute(pendingActions::countDown));
              });
      for (int index = 0; index < 200 && !submission.isDone(); index++) {
        scheduler.renewThreads();
        Thread.sleep(1);
      }
      submission.join();
      assertThat(pendingActions.await(60, TimeUnit.SECONDS)).isTrue();
    }
  }

  private static List<Executor> listExecutors(Scheduler scheduler) {
    return List.of(
        scheduler.getTaskExecutor(),
        scheduler.getControlExecutor(),
        scheduler.getBlockingExecutor());
  }
}
