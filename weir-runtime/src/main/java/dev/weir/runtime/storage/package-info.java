/** Snapshot stores on a directory and on S3. */
@NullMarked
package dev.weir.runtime.storage;

import org.jspecify.annotations.NullMarked;
