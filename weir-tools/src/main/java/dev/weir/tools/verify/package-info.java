/** A plain reference model of the meter job, and the comparison of its rows with an output. */
@NullMarked
package dev.weir.tools.verify;

import org.jspecify.annotations.NullMarked;
