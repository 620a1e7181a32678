package dev.weir.meter;

/** All that a usual reading changes: the meter's latest billing period and its latest window. */
record MeterState(BillingTotals billing, int windowIndex, Window window) {
  static final MeterState INITIAL = new MeterState(BillingTotals.createEmpty(0), 0, Window.EMPTY);

  /** Returns whether the reading is in a later window or period. */
  boolean precedesReading(Reading reading, TariffCalendar.Tariff tariff) {
    return windowIndex < reading.computeWindowIndex()
        || billing.periodIndex() < tariff.period().index();
  }

  /** Returns whether the reading is in this window and this period. */
  boolean coversReading(Reading reading, TariffCalendar.Tariff tariff) {
    return windowIndex == reading.computeWindowIndex()
        && billing.periodIndex() == tariff.period().index();
  }

  MeterState withBilling(BillingTotals newBilling) {
    return new MeterState(newBilling, windowIndex, window);
  }

  MeterState withWindow(int newWindowIndex, Window newWindow) {
    return new MeterState(billing, newWindowIndex, newWindow);
  }
}
