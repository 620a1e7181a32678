/** A sink that drops its rows, for benchmarks. */
@NullMarked
package dev.weir.connectors.discard;

import org.jspecify.annotations.NullMarked;
