package dev.weir.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.cli.testing.Weir;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Checks that the launcher's JVM has a carrier left while a virtual thread loads a class. */
class VirtualThreadTest {
  @Test
  void resumesMonitorOwnerWhileAnotherThreadIsPinnedOnOneCore(@TempDir Path directory)
      throws Exception {
    try (Weir weir = new Weir(directory)) {
      // A main class among the options takes precedence over the launcher's.
      weir.addEnvironment(
          Map.of(
              "WEIR_JAVA_OPTIONS",
              "-Xmx64m -XX:ActiveProcessorCount=1 -cp %s %s"
                  .formatted(
                      Path.of("target/test-classes").toAbsolutePath(),
                      PinningProgram.class.getName())));
      assertThat(weir.runCommand("worker")).isEqualTo("has_ended=true");
    }
  }

  /** One virtual thread holds a monitor without a carrier; a pinned one waits for that monitor. */
  static final class PinningProgram {
    private static final Object MONITOR = new Object();
    private static final Semaphore HAS_LOCKED = new Semaphore(0);
    private static final Semaphore IS_PINNED = new Semaphore(0);
    private static final Semaphore MAY_UNLOCK = new Semaphore(0);

    private PinningProgram() {}

    public static void main(String[] arguments) throws InterruptedException {
      Thread.startVirtualThread(
          () -> {
            synchronized (MONITOR) {
              HAS_LOCKED.release();
              MAY_UNLOCK.acquireUninterruptibly();
            }
          });
      HAS_LOCKED.acquire();
      Thread pinned = Thread.startVirtualThread(Initializer::new);
      IS_PINNED.acquire();
      MAY_UNLOCK.release();
      System.out.println("has_ended=" + pinned.join(Duration.ofMinutes(1)));
    }

    private static final class Initializer {
      static {
        IS_PINNED.release();
        synchronized (MONITOR) {
          HAS_LOCKED.release();
        }
      }
    }
  }
}
