/** Event-time windows. Times are epoch milliseconds. */
@NullMarked
package dev.weir.api.window;

import org.jspecify.annotations.NullMarked;
