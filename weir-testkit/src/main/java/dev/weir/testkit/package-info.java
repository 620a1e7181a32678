/** Runs a job inside a unit test; start with {@link dev.weir.testkit.JobHarness}. */
@NullMarked
package dev.weir.testkit;

import org.jspecify.annotations.NullMarked;
