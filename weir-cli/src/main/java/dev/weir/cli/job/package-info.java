/** Finds jobs, loads their jars and turns flags into a submission. */
@NullMarked
package dev.weir.cli.job;

import org.jspecify.annotations.NullMarked;
