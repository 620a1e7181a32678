/**
 * Converts what earlier releases have stored, when it is loaded. What a document lacks may have to
 * be read from state roots, the input, or the job's previous code.
 */
@NullMarked
package dev.weir.runtime.migration;

import org.jspecify.annotations.NullMarked;
