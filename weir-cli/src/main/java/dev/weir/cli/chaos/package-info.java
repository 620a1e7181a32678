/** {@code weir chaos}: runs the meter job on real processes while faults are injected. */
@NullMarked
package dev.weir.cli.chaos;

import org.jspecify.annotations.NullMarked;
