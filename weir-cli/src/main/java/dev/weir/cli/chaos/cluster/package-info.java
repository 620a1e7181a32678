/** A cluster and its servers on one Linux machine, with a network and disks that can fail. */
@NullMarked
package dev.weir.cli.chaos.cluster;

import org.jspecify.annotations.NullMarked;
