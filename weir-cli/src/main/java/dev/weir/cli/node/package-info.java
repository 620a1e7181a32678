/** The long-running processes: coordinator, worker and embedded ZooKeeper. */
@NullMarked
package dev.weir.cli.node;

import org.jspecify.annotations.NullMarked;
