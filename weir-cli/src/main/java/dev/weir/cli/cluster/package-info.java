/** Starts and stops a cluster of processes on this machine. */
@NullMarked
package dev.weir.cli.cluster;

import org.jspecify.annotations.NullMarked;
