package dev.weir.runtime.task;

/** The input of one operator within a task. */
@FunctionalInterface
interface Operator<T> {
  void processRecord(T record);
}
