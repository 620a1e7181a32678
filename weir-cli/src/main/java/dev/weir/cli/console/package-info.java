/** Exit codes, error lines and text formats that all commands share. */
@NullMarked
package dev.weir.cli.console;

import org.jspecify.annotations.NullMarked;
