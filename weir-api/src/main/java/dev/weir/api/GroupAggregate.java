package dev.weir.api;

/** Identifies one aggregate of {@link GroupedRows}, whose value has the type {@code R}. */
public interface GroupAggregate<R> {}
