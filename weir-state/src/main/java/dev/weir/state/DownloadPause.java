package dev.weir.state;

/** Keeps a backend from starting background downloads. Thread-safe. */
@FunctionalInterface
public interface DownloadPause {
  /** Ends this pause; further calls have no effect. Downloads continue when no pause is left. */
  void endPause();
}
