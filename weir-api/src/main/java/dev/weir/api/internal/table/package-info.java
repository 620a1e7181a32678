/** The operators behind reference tables. Jobs do not use this package. */
@NullMarked
package dev.weir.api.internal.table;

import org.jspecify.annotations.NullMarked;
