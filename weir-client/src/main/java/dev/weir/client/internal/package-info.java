/** What the client shares with the engine. Not for applications. */
@NullMarked
package dev.weir.client.internal;

import org.jspecify.annotations.NullMarked;
