/** Reads the meter job's input and output with stock clients, independently of the engine. */
@NullMarked
package dev.weir.tools.io;

import org.jspecify.annotations.NullMarked;
