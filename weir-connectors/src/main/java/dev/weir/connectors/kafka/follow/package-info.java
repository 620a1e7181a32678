/** Reads the output of another Weir job, with the watermarks of its commit records. */
@NullMarked
package dev.weir.connectors.kafka.follow;

import org.jspecify.annotations.NullMarked;
