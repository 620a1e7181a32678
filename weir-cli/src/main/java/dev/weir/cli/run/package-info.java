/** Runs one job in one process. */
@NullMarked
package dev.weir.cli.run;

import org.jspecify.annotations.NullMarked;
