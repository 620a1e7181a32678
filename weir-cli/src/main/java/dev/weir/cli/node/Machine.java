package dev.weir.cli.node;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;

/** The resources of this machine, or of the container that this process runs in. */
public final class Machine {
  private Machine() {}

  public static int getCoreCount() {
    return Runtime.getRuntime().availableProcessors();
  }

  public static long getMemoryBytes() {
    return ((OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean())
        .getTotalMemorySize();
  }

  public static long getFreeDiskBytes(Path directory) {
    return directory.toFile().getUsableSpace();
  }
}
