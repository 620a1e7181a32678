/** Reads a saved checkpoint straight from the snapshot store. */
@NullMarked
package dev.weir.cli.state;

import org.jspecify.annotations.NullMarked;
