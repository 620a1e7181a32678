/** Binary encodings of keys, state values and shuffled records. */
@NullMarked
package dev.weir.api.codec;

import org.jspecify.annotations.NullMarked;
