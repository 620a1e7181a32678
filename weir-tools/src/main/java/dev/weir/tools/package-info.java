/**
 * The commands {@code generate}, {@code verify} and {@code lag}. They share no code with the meter
 * job.
 */
@NullMarked
package dev.weir.tools;

import org.jspecify.annotations.NullMarked;
