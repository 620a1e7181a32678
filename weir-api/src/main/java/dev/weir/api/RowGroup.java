package dev.weir.api;

/** One group that has at least one row. It is valid only during the call that it is passed to. */
public interface RowGroup<G> {
  G getKey();

  long getRowCount();

  <R> R getValue(GroupAggregate<R> aggregate);
}
