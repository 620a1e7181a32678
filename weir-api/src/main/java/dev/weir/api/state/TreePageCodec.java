package dev.weir.api.state;

import dev.weir.api.codec.BinaryInput;
import dev.weir.api.codec.BinaryOutput;
import dev.weir.api.codec.Codec;
import dev.weir.api.internal.DescribingCodec;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Stores the pages of one instance of an ordered state. Its schema contains those of the keys and
 * values, so the upgrade checks of all states apply to them.
 */
final class TreePageCodec<K, V> implements DescribingCodec<TreePage> {
  private final KeyEncoding<K> keyEncoding;
  private final Codec<V> declaredValueCodec;
  private final String schemaPrefix;

  /** Pages keep their values encoded, so the state needs the result of {@link #adaptToSchema}. */
  private Codec<V> valueCodec;

  TreePageCodec(KeyEncoding<K> keyEncoding, Codec<V> valueCodec) {
    this.keyEncoding = keyEncoding;
    this.valueCodec = valueCodec;
    declaredValueCodec = valueCodec;
    schemaPrefix = OrderedState.SCHEMA_PREFIX + keyEncoding.getSchema() + "> of ";
  }

  void writeEntryValue(V value, BinaryOutput output) {
    valueCodec.writeValue(value, output);
  }

  V readEntryValue(BinaryInput input) {
    return valueCodec.readValue(input);
  }

  OrderedState.Entry<K, V> readEntry(TreePage leaf, int index) {
    return new OrderedState.Entry<>(
        keyEncoding.readKey(leaf.openKey(index)), readEntryValue(leaf.openValue(index)));
  }

  @Override
  public Object describeValue(TreePage page) {
    IntStream indexes = IntStream.range(0, page.entryCount);
    return page.isLeaf()
        ? indexes.mapToObj(index -> readEntry(page, index)).toList()
        : Map.of("pages", indexes.mapToObj(page::getChildId).toList());
  }

  @Override
  public void writeValue(TreePage page, BinaryOutput output) {
    page.writePage(output);
  }

  @Override
  public TreePage readValue(BinaryInput input) {
    return TreePage.readPage(input);
  }

  @Override
  public String getSchema() {
    return schemaPrefix + valueCodec.getSchema();
  }

  @Override
  public boolean canReadSchema(String savedSchema) {
    String valueSchema = findValueSchema(savedSchema);
    return valueSchema != null && valueCodec.canReadSchema(valueSchema);
  }

  @Override
  public Codec<TreePage> adaptToSchema(String savedSchema) {
    String valueSchema = findValueSchema(savedSchema);
    if (valueSchema != null) valueCodec = declaredValueCodec.adaptToSchema(valueSchema);
    return this;
  }

  private @Nullable String findValueSchema(String schema) {
    return schema.startsWith(schemaPrefix) ? schema.substring(schemaPrefix.length()) : null;
  }
}
