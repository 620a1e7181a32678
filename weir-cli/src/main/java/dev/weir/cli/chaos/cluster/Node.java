package dev.weir.cli.chaos.cluster;

import dev.weir.servers.ServerProcess;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;

/** A coordinator or worker. It keeps its name, port and log file across restarts. */
public record Node(String name, int port, Path logFile, ServerProcess process) {
  /** Returns whether the process has ended or is stopped by a signal. */
  public boolean isDown() throws IOException {
    if (!process.isAlive()) return true;
    try {
      Path statusFile = Path.of("/proc", Long.toString(process.getPid()), "status");
      return Files.readString(statusFile).contains("(stopped)");
    } catch (IOException exception) {
      if (process.isAlive() && !(exception instanceof NoSuchFileException)) throw exception;
      return true;
    }
  }
}
