package dev.weir.cli.node;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import dev.weir.runtime.platform.ProtocolObserver;
import dev.weir.runtime.platform.ProtocolStep;
import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Kills or pauses this process at a protocol step. The trigger file holds the name of a {@link
 * ProtocolStep}, a space, and {@code kill} or {@code pause}. The file is deleted first, so each one
 * fires once, and its absence tells the writer that the fault has happened.
 */
public final class FaultTrigger implements ProtocolObserver {
  private static final Logger LOGGER = LoggerFactory.getLogger(FaultTrigger.class);
  private static final int SIGKILL = 9;
  private static final int SIGSTOP = System.getProperty("os.name").equals("Linux") ? 19 : 17;
  private static final Map<String, Integer> SIGNALS_BY_ACTION =
      Map.of("kill", SIGKILL, "pause", SIGSTOP);

  private final Path file;

  /** raise(3) stops the calling thread before it returns; a kill command would arrive late. */
  private final MethodHandle raiseFunction;

  /** Returns an observer that does nothing if {@code file} is null. */
  public static ProtocolObserver createObserver(@Nullable Path file) {
    return file == null ? ProtocolObserver.NONE : new FaultTrigger(file);
  }

  private FaultTrigger(Path file) {
    this.file = file;
    Linker linker = Linker.nativeLinker();
    this.raiseFunction =
        linker.downcallHandle(
            linker.defaultLookup().findOrThrow("raise"), FunctionDescriptor.of(JAVA_INT, JAVA_INT));
  }

  @Override
  public void observeStep(ProtocolStep step) {
    if (!Files.exists(file)) return;
    try {
      String[] words = Files.readString(file).strip().split("\\s+", -1);
      Integer signal = words.length == 2 ? SIGNALS_BY_ACTION.get(words[1]) : null;
      if (signal == null || !words[0].equalsIgnoreCase(step.name())) return;
      Files.delete(file);
      LOGGER.warn("Fault trigger: {} at {}", words[1], step);
      raiseSignal(signal);
    } catch (NoSuchFileException _) {
      // Another thread has fired this trigger.
    } catch (IOException exception) {
      LOGGER.warn("Cannot read the fault trigger {}: {}", file, exception.toString());
    }
  }

  private void raiseSignal(int signal) {
    try {
      int _ = (int) raiseFunction.invokeExact(signal);
    } catch (Throwable failure) {
      throw new IllegalStateException("raise(%d) failed".formatted(signal), failure);
    }
  }
}
