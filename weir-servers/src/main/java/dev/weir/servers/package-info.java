/**
 * Starts real servers as child processes on loopback, for tests and the demo. Every process ends
 * when its launcher is closed or when the parent JVM ends, even by {@code kill -9}.
 */
@NullMarked
package dev.weir.servers;

import org.jspecify.annotations.NullMarked;
