/** Decodes Protobuf messages with a declared schema. */
@NullMarked
package dev.weir.connectors.protobuf;

import org.jspecify.annotations.NullMarked;
