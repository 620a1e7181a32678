/** The messages between coordinators and workers. */
@NullMarked
package dev.weir.runtime.protocol;

import org.jspecify.annotations.NullMarked;
