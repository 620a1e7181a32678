/** The credentials that the processes of one cluster share. */
@NullMarked
package dev.weir.runtime.security;

import org.jspecify.annotations.NullMarked;
