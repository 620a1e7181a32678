/** Keyed state. Every call applies to the key of the current record or timer. */
@NullMarked
package dev.weir.api.state;

import org.jspecify.annotations.NullMarked;
