package dev.weir.runtime.operator;

/** The input of one operator within a task. */
@FunctionalInterface
public interface Operator<T> {
  void processRecord(T record);
}
