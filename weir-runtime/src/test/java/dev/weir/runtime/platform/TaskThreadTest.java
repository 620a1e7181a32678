package dev.weir.runtime.platform;

import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.runtime.concurrent.JobScheduler;
import dev.weir.runtime.concurrent.Retrier;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;

class TaskThreadTest {
  /** The action ignores its interrupt until the other task has run. */
  @Test
  void replacesAndInterruptsThreadThatCancelledTaskBlocks() throws Exception {
    try (ThreadScheduler scheduler = new ThreadScheduler(1)) {
      CountDownLatch callStart = new CountDownLatch(1);
      CompletableFuture<Boolean> isOtherInterrupted = new CompletableFuture<>();
      FutureTask<Boolean> blockedTask =
          new FutureTask<>(
              () -> {
                callStart.countDown();
                var _ = isOtherInterrupted.join();
                while (!Thread.interrupted()) LockSupport.park();
                return true;
              });
      TaskExecutor executor = new JobScheduler(scheduler).getTaskExecutor();
      executor.execute(blockedTask);
      assertThat(callStart.await(1, MINUTES)).isTrue();
      scheduler.getTaskExecutor().execute(() -> isOtherInterrupted.complete(Thread.interrupted()));

      executor.cancelAction();

      assertThat(isOtherInterrupted.get(1, MINUTES)).isFalse();
      assertThat(blockedTask.get(1, MINUTES)).isTrue();
    }
  }

  @Test
  void runsOtherTasksWhileOneWaitsThroughAnOutage() throws Exception {
    try (ThreadScheduler scheduler = new ThreadScheduler(1)) {
      Retrier retrier = new Retrier(scheduler);
      CountDownLatch outageStart = new CountDownLatch(1);
      FutureTask<Thread> otherTask = new FutureTask<>(Thread::currentThread);
      FutureTask<Thread> waitingTask =
          new FutureTask<>(
              () ->
                  retrier.callUntilSuccess(
                      "read state",
                      () -> {
                        if (otherTask.isDone()) return Thread.currentThread();
                        outageStart.countDown();
                        throw new IOException("The store is down");
                      }));
      try {
        scheduler.getTaskExecutor().execute(waitingTask);
        assertThat(outageStart.await(1, MINUTES)).isTrue();
        scheduler.getTaskExecutor().execute(otherTask);
        Thread replacement = otherTask.get(1, MINUTES);

        Thread replaced = waitingTask.get(1, MINUTES);
        replaced.join(MINUTES.toMillis(1));
        assertThat(replaced.isAlive()).as("the pool has its size again").isFalse();
        assertThat(replacement.isAlive()).isTrue();
      } finally {
        retrier.cancelCalls();
      }
    }
  }
}
