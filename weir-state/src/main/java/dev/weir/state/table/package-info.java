/** The cold tier: immutable sorted tables, their caches and lookups. Internal. */
@NullMarked
package dev.weir.state.table;

import org.jspecify.annotations.NullMarked;
