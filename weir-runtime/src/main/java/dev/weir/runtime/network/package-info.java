/** Authenticated, framed connections on Netty. */
@NullMarked
package dev.weir.runtime.network;

import org.jspecify.annotations.NullMarked;
