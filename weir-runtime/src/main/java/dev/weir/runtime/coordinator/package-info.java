/** The coordinator process and one term of its leadership. The subpackages hold its parts. */
@NullMarked
package dev.weir.runtime.coordinator;

import org.jspecify.annotations.NullMarked;
