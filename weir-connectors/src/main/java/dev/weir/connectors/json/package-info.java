/** The JSON forms of output rows and commit records, shared by the sinks. */
@NullMarked
package dev.weir.connectors.json;

import org.jspecify.annotations.NullMarked;
