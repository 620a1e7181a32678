package dev.weir.runtime.platform;

import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.runtime.concurrent.JobScheduler;
import dev.weir.runtime.concurrent.Retrier;
import java.io.IOException;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;

class TaskThreadTest {
  @Test
  void replacesThreadOfCancelledTaskWithoutInterrupt() throws Exception {
    try (ThreadScheduler scheduler = new ThreadScheduler(1)) {
      CountDownLatch callStart = new CountDownLatch(1);
      CountDownLatch otherTaskStart = new CountDownLatch(1);
      FutureTask<Boolean> blockedTask =
          new FutureTask<>(
              () -> {
                callStart.countDown();
                return otherTaskStart.await(1, MINUTES) && !Thread.interrupted();
              });
      TaskExecutor executor = new JobScheduler(scheduler).getTaskExecutor();
      executor.execute(blockedTask);
      assertThat(callStart.await(1, MINUTES)).isTrue();
      scheduler.getTaskExecutor().execute(otherTaskStart::countDown);

      executor.cancelAction();

      assertThat(blockedTask.get(2, MINUTES)).isTrue();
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
