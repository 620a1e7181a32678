/** What tasks need to read reference tables. */
@NullMarked
package dev.weir.runtime.task.table;

import org.jspecify.annotations.NullMarked;
