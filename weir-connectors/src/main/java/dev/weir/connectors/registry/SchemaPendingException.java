package dev.weir.connectors.registry;

import java.util.concurrent.CompletableFuture;

/**
 * A record can be neither decoded nor rejected until the registry has returned its schema. The
 * reader decodes the record again when {@link #getLookup} is done.
 */
public final class SchemaPendingException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final int schemaId;
  private final transient CompletableFuture<?> lookup;

  SchemaPendingException(int schemaId, CompletableFuture<?> lookup) {
    super("The record's schema is being looked up", null, false, false);
    this.schemaId = schemaId;
    this.lookup = lookup;
  }

  public int getSchemaId() {
    return schemaId;
  }

  public CompletableFuture<?> getLookup() {
    return lookup;
  }
}
