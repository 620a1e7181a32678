package dev.weir.connectors.registry;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * A record can be neither decoded nor rejected until the registry has returned its schema. The
 * reader decodes the record again when {@link #getLookup} is done.
 */
public final class SchemaPendingException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final transient CompletableFuture<?> lookup;
  private final transient Supplier<Optional<String>> outage;

  SchemaPendingException(CompletableFuture<?> lookup, Supplier<Optional<String>> outage) {
    super("The record's schema is being looked up", null, false, false);
    this.lookup = lookup;
    this.outage = outage;
  }

  /** Returns why the last try to look the schema up has failed, if it is still being tried. */
  public Optional<String> findOutage() {
    return outage.get();
  }

  public CompletableFuture<?> getLookup() {
    return lookup;
  }
}
