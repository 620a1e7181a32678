package dev.weir.state.store;

import java.util.concurrent.CompletableFuture;

/**
 * A read of the runs that began when {@code sequence} was the last uploaded snapshot. The next
 * upload may make its result stale, because the rows that override it may then leave memory.
 */
record BackgroundRead<T>(int sequence, CompletableFuture<T> future) {}
