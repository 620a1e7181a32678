package dev.weir.api;

/**
 * Describes the current record and receives a function's results. Valid only during the call that
 * it is passed to.
 *
 * <p>An emitted record must not be changed afterwards, unless no consumer keeps it. A shuffle, a
 * {@link Summation} and an output stream are done with a record when {@code emitRecord} returns; a
 * window and a {@link Combiner} may keep it. The same holds for a record that a codec or an input
 * format overwrites with the next one.
 */
public interface RecordContext<R> {
  /** Returns the input partition that the record derives from, or -1 in a timer or callback. */
  int getPartition();

  /**
   * Returns the offset of the input record that the record derives from, or -1 in a timer or
   * callback.
   */
  long getOffset();

  /**
   * Returns the watermark of the record's partition, with the record itself applied. It depends
   * only on the partition's log, so a lateness decision based on it is the same on every run. In a
   * timer it is the timer's timestamp minus one. The records that a timer emits carry that
   * watermark too, unless the job watermark had passed it before the timer was registered: then
   * they carry the job watermark.
   */
  long getRecordWatermark();

  /**
   * Returns the time up to which, inclusive, the record's partition treats data as expired; see
   * {@link dev.weir.api.source.EventTime#withRetention}. It depends only on the partition's log and
   * the job's upgrades.
   *
   * @throws IllegalStateException after a shuffle, a combiner or a summation
   */
  long getExpiryLimit();

  /**
   * Adds one to the metric {@code weir_stage_events_total} with the label {@code event=name}. A
   * task has at most 64 names. The count starts at zero in each epoch, so a replayed record counts
   * again.
   */
  void countEvent(String name);

  /** Emits to the main output. */
  void emitRecord(R record);

  /** Emits to the output {@code tag}. */
  <S> void emitRecord(OutputTag<S> tag, S record);
}
