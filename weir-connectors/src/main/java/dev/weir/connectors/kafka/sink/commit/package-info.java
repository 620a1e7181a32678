/** The commit records, and the partition offsets that they store. */
@NullMarked
package dev.weir.connectors.kafka.sink.commit;

import org.jspecify.annotations.NullMarked;
