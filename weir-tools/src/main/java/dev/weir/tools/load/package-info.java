/** Seeded readings for the meter job, written to Kafka or files, or produced inside the engine. */
@NullMarked
package dev.weir.tools.load;

import org.jspecify.annotations.NullMarked;
