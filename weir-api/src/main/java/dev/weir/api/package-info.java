/** The pipeline builder and the function interfaces that a job implements. */
@NullMarked
package dev.weir.api;

import org.jspecify.annotations.NullMarked;
