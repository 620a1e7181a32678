package dev.weir.api.state;

import dev.weir.api.codec.BinaryInput;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A B+-tree of encoded keys and values for each key. The root is a value state, so a small tree is
 * one slot of the key's row. The other pages are entries of a map state. A change of a page returns
 * a new one, which its caller stores, or the same instance if there is nothing to store.
 *
 * <p>Invariants: no stored page is empty, all leaves have the same depth, and an inner root has at
 * least two children. Removed entries therefore cost nothing afterwards.
 */
@SuppressWarnings("ReferenceEquality")
final class PageTree {
  /** A larger page is split, unless it has too few entries; see journal/ordered-state.md. */
  private static final int MAX_PAGE_BYTES = 512;

  /**
   * A leaf grows to hold this many large entries, because each page costs a row of the store
   * (journal/joins.md).
   */
  private static final int LEAF_ENTRY_COUNT = 16;

  private static final int MAX_LEAF_BYTES = 4096;

  /** A page that a removal leaves below this size is merged with a sibling, if both fit. */
  private static final int MIN_PAGE_BYTES = MAX_PAGE_BYTES / 4;

  private static final int MAX_MERGED_BYTES = MAX_PAGE_BYTES - MIN_PAGE_BYTES;

  /** Receives the entries of a scan, and returns whether to continue. */
  interface LeafVisitor {
    boolean visitEntry(TreePage leaf, int index);
  }

  private final ValueState<TreePage> rootState;
  private final MapState<Long, TreePage> pagesById;

  /** That of the root, during a change. */
  private long lastPageId;

  PageTree(ValueState<TreePage> rootState, MapState<Long, TreePage> pagesById) {
    this.rootState = rootState;
    this.pagesById = pagesById;
  }

  private TreePage readRoot() {
    return rootState.getValueOrDefault(TreePage.EMPTY_LEAF);
  }

  private TreePage readChild(TreePage parent, int index) {
    long pageId = parent.getChildId(index);
    TreePage child = pagesById.getValue(pageId);
    if (child == null || child.height != parent.height - 1) {
      throw new IllegalStateException(
          "An ordered state lacks its page with pageId=%d and height=%d. An imported export must have all rows of the state."
              .formatted(pageId, parent.height - 1));
    }
    return child;
  }

  boolean isEmpty() {
    return rootState.getValue() == null;
  }

  @Nullable BinaryInput findValue(byte[] key) {
    TreePage page = readRoot();
    while (!page.isLeaf()) page = readChild(page, page.findChildIndex(key));
    int index = page.findEntry(key);
    return index < 0 ? null : page.openValue(index);
  }

  void scanRange(
      byte @Nullable [] fromKey, byte @Nullable [] toKey, boolean ascends, LeafVisitor visitor) {
    scanPage(readRoot(), fromKey, toKey, ascends, visitor);
  }

  private boolean scanPage(
      TreePage page,
      byte @Nullable [] fromKey,
      byte @Nullable [] toKey,
      boolean ascends,
      LeafVisitor visitor) {
    int startIndex = findStartIndex(page, fromKey);
    int endIndex = findEndIndex(page, toKey);
    for (int step = 0; step < endIndex - startIndex; step++) {
      int index = ascends ? startIndex + step : endIndex - 1 - step;
      boolean continues =
          page.isLeaf()
              ? visitor.visitEntry(page, index)
              : scanPage(readChild(page, index), fromKey, toKey, ascends, visitor);
      if (!continues) return false;
    }
    return true;
  }

  private static int findStartIndex(TreePage page, byte @Nullable [] fromKey) {
    if (fromKey == null) return 0;
    return page.isLeaf() ? page.findCeilingIndex(fromKey) : page.findChildIndex(fromKey);
  }

  private static int findEndIndex(TreePage page, byte @Nullable [] toKey) {
    if (toKey == null) return page.entryCount;
    return page.isLeaf() ? page.findCeilingIndex(toKey) : page.findChildIndex(toKey) + 1;
  }

  /** The keys of {@code entries} are distinct and ascend. */
  void putEntries(List<TreePage.EncodedEntry> entries) {
    TreePage savedRoot = readRoot();
    lastPageId = savedRoot.lastPageId;
    TreePage root = putEntries(savedRoot, /* isLastPage= */ true, entries);
    while (needsSplit(root)) {
      TreePage parent =
          TreePage.createEmptyPage(root.height + 1)
              .replaceChildren(0, 0, new byte[0], ++lastPageId);
      root = storeGrownChild(parent, 0, root, /* isLastPage= */ true);
    }
    storeRoot(savedRoot, root);
  }

  /** Children are visited in descending order, so a split moves none that is still to be read. */
  private TreePage putEntries(
      TreePage page, boolean isLastPage, List<TreePage.EncodedEntry> entries) {
    if (page.isLeaf()) return page.mergeEntries(entries);
    TreePage parent = page;
    for (int endIndex = entries.size(); endIndex > 0; ) {
      int index = page.findChildIndex(entries.get(endIndex - 1).key);
      int startIndex = index == 0 ? 0 : endIndex - 1;
      while (startIndex > 0 && page.compareKey(index, entries.get(startIndex - 1).key) <= 0)
        startIndex--;
      boolean isLastChild = isLastPage && index == page.entryCount - 1;
      TreePage savedChild = readChild(page, index);
      TreePage child = putEntries(savedChild, isLastChild, entries.subList(startIndex, endIndex));
      if (child != savedChild) parent = storeGrownChild(parent, index, child, isLastChild);
      endIndex = startIndex;
    }
    return parent;
  }

  /** Inner pages keep two children each, so that long keys leave the height logarithmic. */
  private static int getMinEntryCount(TreePage page) {
    return page.isLeaf() ? 1 : 2;
  }

  private static int getMaxBytes(TreePage page) {
    long entryBytes = page.getByteCount() / page.entryCount;
    return page.isLeaf()
        ? Math.clamp(LEAF_ENTRY_COUNT * entryBytes, MAX_PAGE_BYTES, MAX_LEAF_BYTES)
        : MAX_PAGE_BYTES;
  }

  private static boolean needsSplit(TreePage page) {
    return page.getByteCount() > getMaxBytes(page) && page.entryCount >= 2 * getMinEntryCount(page);
  }

  /** The last page of a level leaves a full page behind, so that ascending keys fill all pages. */
  private TreePage storeGrownChild(TreePage parent, int index, TreePage child, boolean isLastPage) {
    if (!needsSplit(child)) {
      pagesById.putValue(parent.getChildId(index), child);
      return parent;
    }
    int maxBytes = getMaxBytes(child);
    int pageCount = Math.ceilDiv(child.getByteCount(), maxBytes);
    int targetBytes = isLastPage ? maxBytes : child.getByteCount() / pageCount;
    int minCount = getMinEntryCount(child);
    List<TreePage.EncodedEntry> siblings = new ArrayList<>();
    for (int startIndex = 0, endIndex; startIndex < child.entryCount; startIndex = endIndex) {
      int startOffset = child.getEntryOffset(startIndex);
      endIndex = child.entryCount;
      if (child.getByteCount() - startOffset > maxBytes && endIndex - startIndex >= 2 * minCount) {
        endIndex = startIndex + minCount;
        while (endIndex < child.entryCount - minCount
            && child.getEntryOffset(endIndex + 1) - startOffset <= targetBytes) endIndex++;
      }
      long pageId = startIndex == 0 ? parent.getChildId(index) : ++lastPageId;
      pagesById.putValue(pageId, child.selectEntries(startIndex, endIndex));
      if (startIndex > 0)
        siblings.add(TreePage.EncodedEntry.forChild(createSeparator(child, startIndex), pageId));
    }
    return parent.replaceEntries(index + 1, index + 1, siblings);
  }

  /** Returns the shortest known bound between the entry {@code index} and those before it. */
  private static byte[] createSeparator(TreePage page, int index) {
    byte[] key = page.copyKey(index);
    if (!page.isLeaf()) return key;
    return Arrays.copyOf(key, Arrays.mismatch(page.copyKey(index - 1), key) + 1);
  }

  void removeRange(byte @Nullable [] fromKey, byte @Nullable [] toKey) {
    TreePage savedRoot = readRoot();
    lastPageId = savedRoot.lastPageId;
    TreePage root = removeRange(savedRoot, fromKey, toKey);
    while (!root.isLeaf() && root.entryCount == 1) {
      TreePage child = readChild(root, 0);
      pagesById.removeValue(root.getChildId(0));
      root = child;
    }
    storeRoot(savedRoot, root);
  }

  /** Children are visited in descending order, so a merge moves none that is still to be read. */
  private TreePage removeRange(TreePage page, byte @Nullable [] fromKey, byte @Nullable [] toKey) {
    int startIndex = findStartIndex(page, fromKey);
    int endIndex = findEndIndex(page, toKey);
    if (startIndex >= endIndex) return page;
    if (page.isLeaf()) return page.removeEntries(startIndex, endIndex);
    TreePage parent = page;
    for (int index = endIndex - 1; index >= startIndex; index--) {
      TreePage savedChild = readChild(parent, index);
      TreePage child = removeRange(savedChild, fromKey, toKey);
      if (child != savedChild) parent = storeShrunkChild(parent, index, child);
    }
    return parent;
  }

  private TreePage storeShrunkChild(TreePage parent, int index, TreePage child) {
    if (child.entryCount == 0) return removeChild(parent, index);
    if (child.getByteCount() < MIN_PAGE_BYTES && parent.entryCount > 1) {
      boolean hasNext = index + 1 < parent.entryCount;
      TreePage sibling = readChild(parent, hasNext ? index + 1 : index - 1);
      if (child.getByteCount() + sibling.getByteCount() <= MAX_MERGED_BYTES) {
        return hasNext
            ? mergeChildren(parent, index, child, sibling)
            : mergeChildren(parent, index - 1, sibling, child);
      }
    }
    pagesById.putValue(parent.getChildId(index), child);
    return parent;
  }

  private TreePage mergeChildren(TreePage parent, int firstIndex, TreePage first, TreePage second) {
    TreePage boundedSecond =
        second.isLeaf()
            ? second
            : second.replaceChildren(0, 1, parent.copyKey(firstIndex + 1), second.getChildId(0));
    pagesById.putValue(parent.getChildId(firstIndex), first.appendPage(boundedSecond));
    return removeChild(parent, firstIndex + 1);
  }

  private TreePage removeChild(TreePage parent, int index) {
    pagesById.removeValue(parent.getChildId(index));
    return parent.removeEntries(index, index + 1);
  }

  private void storeRoot(TreePage savedRoot, TreePage root) {
    if (root == savedRoot && lastPageId == savedRoot.lastPageId) return;
    if (root.entryCount == 0) {
      rootState.clearValue();
    } else {
      rootState.setValue(root.isLeaf() ? root : root.replaceLastPageId(lastPageId));
    }
  }

  void clearEntries() {
    TreePage root = rootState.getValue();
    if (root == null) return;
    if (!root.isLeaf()) pagesById.clearEntries();
    rootState.clearValue();
  }
}
