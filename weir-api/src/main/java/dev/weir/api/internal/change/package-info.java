/** The keyed functions behind {@link dev.weir.api.ChangeStream}. Jobs must not use them. */
@NullMarked
package dev.weir.api.internal.change;

import org.jspecify.annotations.NullMarked;
