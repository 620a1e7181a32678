/** Implementation classes that several API packages share. Jobs must not use them. */
@NullMarked
package dev.weir.api.internal;

import org.jspecify.annotations.NullMarked;
