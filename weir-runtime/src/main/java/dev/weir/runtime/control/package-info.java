/** The operations and status that a coordinator offers to the command line and the HTTP API. */
@NullMarked
package dev.weir.runtime.control;

import org.jspecify.annotations.NullMarked;
