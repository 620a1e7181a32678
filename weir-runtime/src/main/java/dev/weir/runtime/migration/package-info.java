/**
 * Converts the JSON of documents that earlier releases have stored, once, when they are loaded. No
 * other package knows an earlier version.
 */
@NullMarked
package dev.weir.runtime.migration;

import org.jspecify.annotations.NullMarked;
