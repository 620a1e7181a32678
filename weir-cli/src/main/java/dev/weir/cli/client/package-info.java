/** The commands that operate a running cluster through the HTTP API. */
@NullMarked
package dev.weir.cli.client;

import org.jspecify.annotations.NullMarked;
