/** The HTTP API: its server, its client, its JSON form and its metrics. */
@NullMarked
package dev.weir.cli.http;

import org.jspecify.annotations.NullMarked;
