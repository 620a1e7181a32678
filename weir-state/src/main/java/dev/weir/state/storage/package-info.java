/** The interface of the snapshot store. */
@NullMarked
package dev.weir.state.storage;

import org.jspecify.annotations.NullMarked;
