package dev.weir.api.state;

import dev.weir.api.codec.BinaryInput;
import dev.weir.api.codec.ByteArrayOutput;
import dev.weir.api.codec.Codec;
import dev.weir.api.codec.Codecs;
import dev.weir.api.internal.IterationGuard;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An ordered state as a {@link PageTree}. Keys and values are encoded before the tree changes, so
 * an exception of their encodings leaves it intact.
 */
final class PagedOrderedState<K, V> implements OrderedState<K, V> {
  private static final int INITIAL_BUFFER_BYTES = 64;
  private static final int MAX_RETAINED_BUFFER_BYTES = 16 << 10;

  private final KeyEncoding<K> keyEncoding;
  private final TreePageCodec<K, V> pageCodec;
  private final PageTree tree;
  private final IterationGuard guard;
  private ByteArrayOutput buffer = new ByteArrayOutput(INITIAL_BUFFER_BYTES);

  PagedOrderedState(
      StateRegistry registry, String name, KeyEncoding<K> keyEncoding, Codec<V> valueCodec) {
    this.keyEncoding = keyEncoding;
    pageCodec = new TreePageCodec<>(keyEncoding, valueCodec);
    tree =
        new PageTree(
            registry.declareValueState(name, pageCodec),
            registry.declareMapState(name + PAGES_SUFFIX, Codecs.LONG, pageCodec));
    guard = new IterationGuard(name, "scanRange");
  }

  private byte[] encodeKey(K key) {
    buffer.truncateTo(0);
    keyEncoding.writeKey(key, buffer);
    byte[] bytes = buffer.toByteArray();
    dropOversizedBuffer();
    return bytes;
  }

  private byte @Nullable [] encodeBound(@Nullable K key) {
    return key == null ? null : encodeKey(key);
  }

  /** Returns the least byte sequence above {@code key}. */
  private static byte[] createSuccessor(byte[] key) {
    return Arrays.copyOf(key, key.length + 1);
  }

  private void dropOversizedBuffer() {
    if (buffer.getArray().length > MAX_RETAINED_BUFFER_BYTES)
      buffer = new ByteArrayOutput(INITIAL_BUFFER_BYTES);
  }

  @Override
  public @Nullable V getValue(K key) {
    BinaryInput input = tree.findValue(encodeKey(key));
    return input == null ? null : pageCodec.readEntryValue(input);
  }

  @Override
  public void putValue(K key, V value) {
    guard.checkChangeAllowed();
    tree.putEntries(List.of(encodeEntry(key, value)));
  }

  @Override
  public void putEntries(List<Entry<K, V>> entries) {
    guard.checkChangeAllowed();
    List<TreePage.EncodedEntry> sorted = new ArrayList<>(entries.size());
    for (Entry<K, V> entry : entries) sorted.add(encodeEntry(entry.key(), entry.value()));
    sorted.sort((first, second) -> Arrays.compareUnsigned(first.key, second.key));
    List<TreePage.EncodedEntry> distinct = new ArrayList<>(sorted.size());
    for (TreePage.EncodedEntry entry : sorted) {
      if (!distinct.isEmpty() && Arrays.equals(distinct.getLast().key, entry.key))
        distinct.removeLast();
      distinct.add(entry);
    }
    if (!distinct.isEmpty()) tree.putEntries(distinct);
  }

  private TreePage.EncodedEntry encodeEntry(K key, V value) {
    byte[] encodedKey = encodeKey(key);
    buffer.truncateTo(0);
    pageCodec.writeEntryValue(value, buffer);
    TreePage.EncodedEntry entry = new TreePage.EncodedEntry(encodedKey, buffer.toByteArray());
    dropOversizedBuffer();
    return entry;
  }

  @Override
  public void removeValue(K key) {
    guard.checkChangeAllowed();
    byte[] encodedKey = encodeKey(key);
    tree.removeRange(encodedKey, createSuccessor(encodedKey));
  }

  @Override
  public @Nullable Entry<K, V> getFirstEntry() {
    return findEntry(null, null, /* ascends= */ true);
  }

  @Override
  public @Nullable Entry<K, V> getLastEntry() {
    return findEntry(null, null, /* ascends= */ false);
  }

  @Override
  public @Nullable Entry<K, V> getFloorEntry(K key) {
    return findEntry(null, createSuccessor(encodeKey(key)), /* ascends= */ false);
  }

  @Override
  public @Nullable Entry<K, V> getCeilingEntry(K key) {
    return findEntry(encodeKey(key), null, /* ascends= */ true);
  }

  private @Nullable Entry<K, V> findEntry(
      byte @Nullable [] fromKey, byte @Nullable [] toKey, boolean ascends) {
    var finder =
        new PageTree.LeafVisitor() {
          @Nullable Entry<K, V> entry;

          @Override
          public boolean visitEntry(TreePage leaf, int index) {
            entry = pageCodec.readEntry(leaf, index);
            return false;
          }
        };
    tree.scanRange(fromKey, toKey, ascends, finder);
    return finder.entry;
  }

  @Override
  public void scanRange(
      @Nullable K fromKey, @Nullable K toKey, Visitor<? super K, ? super V> visitor) {
    scanEntries(fromKey, toKey, /* ascends= */ true, visitor);
  }

  @Override
  public void scanRangeDescending(
      @Nullable K fromKey, @Nullable K toKey, Visitor<? super K, ? super V> visitor) {
    scanEntries(fromKey, toKey, /* ascends= */ false, visitor);
  }

  private void scanEntries(
      @Nullable K fromKey,
      @Nullable K toKey,
      boolean ascends,
      Visitor<? super K, ? super V> visitor) {
    guard.runIteration(
        () ->
            tree.scanRange(
                encodeBound(fromKey),
                encodeBound(toKey),
                ascends,
                (leaf, index) -> {
                  Entry<K, V> entry = pageCodec.readEntry(leaf, index);
                  return visitor.visitEntry(entry.key(), entry.value());
                }));
  }

  @Override
  public void removeRange(@Nullable K fromKey, @Nullable K toKey) {
    guard.checkChangeAllowed();
    tree.removeRange(encodeBound(fromKey), encodeBound(toKey));
  }

  @Override
  public void clearEntries() {
    guard.checkChangeAllowed();
    tree.clearEntries();
  }

  @Override
  public boolean isEmpty() {
    return tree.isEmpty();
  }
}
