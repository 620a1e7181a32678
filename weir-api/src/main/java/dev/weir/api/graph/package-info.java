/** The immutable graph that a pipeline builds and the runtime executes. */
@NullMarked
package dev.weir.api.graph;

import org.jspecify.annotations.NullMarked;
