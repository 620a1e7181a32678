/** Point reads of stored snapshots, without a store and off the task threads. */
@NullMarked
package dev.weir.state.read;

import org.jspecify.annotations.NullMarked;
