package dev.weir.benchmarks.alignment;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/** A job with its input, and the check of its output. */
sealed interface Load permits CounterLoad, MeterLoad {
  String getJobName();

  List<String> createJobFlags() throws IOException;

  /** Throws unless each commit has exactly its expected rows. Returns figures for the report. */
  Map<String, Object> verifyOutput(Path outputDirectory) throws IOException;
}
