/** The meter job: billing totals, usage windows and feeder alarms from smart meter readings. */
@NullMarked
package dev.weir.meter;

import org.jspecify.annotations.NullMarked;
