/**
 * A deterministic implementation of the runtime's platform, sources and sinks. It runs the
 * production coordinator and worker under one seed, in virtual time. Jobs are tested through {@link
 * dev.weir.testkit.JobHarness}; this package is not a stable API.
 */
@NullMarked
package dev.weir.testkit.simulation;

import org.jspecify.annotations.NullMarked;
