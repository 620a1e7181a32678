/** Records the output and the metadata during a run, and checks them against the guarantees. */
@NullMarked
package dev.weir.cli.chaos.check;

import org.jspecify.annotations.NullMarked;
