/** The faults, and the seeded order in which they are injected. */
@NullMarked
package dev.weir.cli.chaos.fault;

import org.jspecify.annotations.NullMarked;
