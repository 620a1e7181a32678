/**
 * The clock, threads, network and storage that protocol logic is given, so that a simulator can
 * replace them.
 */
@NullMarked
package dev.weir.runtime.platform;

import org.jspecify.annotations.NullMarked;
