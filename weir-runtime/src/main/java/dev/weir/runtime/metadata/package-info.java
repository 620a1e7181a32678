/** The metadata store on ZooKeeper, and a ZooKeeper server for local modes. */
@NullMarked
package dev.weir.runtime.metadata;

import org.jspecify.annotations.NullMarked;
