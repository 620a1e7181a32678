package dev.weir.runtime.platform;

import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Probes the machine of this process. Each probe takes about a tenth of a second on a small
 * machine. The disk's is larger than the burst that a rate limit lets pass.
 */
public record LocalMachineProbe(Path directory) implements MachineProbe {
  private static final long PROCESSOR_NANOS = Duration.ofMillis(100).toNanos();
  private static final int DISK_BYTES = 16 << 20;
  private static final int LINK_BYTES = 2 << 20;
  private static final int BLOCK_BYTES = 64 << 10;
  private static final PauseMeter PAUSE_METER = new PauseMeter();

  static {
    PAUSE_METER.startThread();
  }

  /** Time that the other threads of the process use counts too, so its own load is no delay. */
  @Override
  public void probeProcessor() {
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    long threadEndNanos = threads.getCurrentThreadCpuTime() + PROCESSOR_NANOS;
    long processEndNanos = getProcessorNanos() + PROCESSOR_NANOS;
    while (threads.getCurrentThreadCpuTime() < threadEndNanos
        && getProcessorNanos() < processEndNanos) Thread.onSpinWait();
  }

  @Override
  public long getUsedHeapBytes() {
    return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
  }

  @Override
  public void probeDisk() throws IOException {
    byte[] block = new byte[BLOCK_BYTES];
    ThreadLocalRandom.current().nextBytes(block);
    try (FileChannel file =
        FileChannel.open(
            directory.resolve("disk-probe"),
            StandardOpenOption.CREATE,
            StandardOpenOption.WRITE,
            StandardOpenOption.DELETE_ON_CLOSE)) {
      for (int byteCount = 0; byteCount < DISK_BYTES; )
        byteCount += file.write(ByteBuffer.wrap(block));
      file.force(false);
    }
  }

  @Override
  public void probeDirectory() {
    try {
      Files.delete(Files.createTempFile(directory, "probe-", null));
    } catch (IOException _) {
      // A failure is a response.
    }
  }

  @Override
  public int getLinkProbeByteCount() {
    return LINK_BYTES;
  }

  @Override
  public long getProcessorNanos() {
    return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getProcessCpuTime()
        / Runtime.getRuntime().availableProcessors();
  }

  @Override
  public long measurePausedNanos() {
    return PAUSE_METER.measurePausedNanos();
  }
}
