/** Decoders of the text formats, JSON and CSV, in which one line is one record. */
@NullMarked
package dev.weir.connectors.text;

import org.jspecify.annotations.NullMarked;
