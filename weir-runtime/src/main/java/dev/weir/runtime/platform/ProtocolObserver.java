package dev.weir.runtime.platform;

/**
 * Is told of protocol steps on the thread that takes them, so that a fault test can stop the
 * process exactly there.
 */
@FunctionalInterface
public interface ProtocolObserver {
  ProtocolObserver NONE = _ -> {};

  void observeStep(ProtocolStep step);
}
