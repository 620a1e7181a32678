/** Checks the engine's promises in the simulator, with one scenario for each seed. */
@NullMarked
package dev.weir.testkit.verification;

import org.jspecify.annotations.NullMarked;
