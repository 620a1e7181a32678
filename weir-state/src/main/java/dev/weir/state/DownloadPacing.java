package dev.weir.state;

import java.time.Duration;
import java.util.function.BiConsumer;
import java.util.function.LongSupplier;

/**
 * What a backend needs to limit its background downloads to a share of the worker's cores.
 *
 * @param nanoClock returns monotonic time
 * @param timer runs a short action after a delay
 */
public record DownloadPacing(
    int coreCount, LongSupplier nanoClock, BiConsumer<Duration, Runnable> timer) {
  /** Starts each download as soon as the previous one has ended. */
  public static final DownloadPacing NONE =
      new DownloadPacing(Integer.MAX_VALUE, () -> 0, (_, action) -> action.run());
}
