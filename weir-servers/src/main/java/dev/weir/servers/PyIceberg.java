package dev.weir.servers;

import java.io.IOException;
import java.nio.file.Path;

/** Locates the Python that has PyIceberg and PyArrow, which tests use as independent readers. */
public final class PyIceberg {
  private PyIceberg() {}

  public static Path findPython() throws IOException {
    return Executables.findProgram("pyiceberg", "pyiceberg").toRealPath().resolveSibling("python");
  }
}
