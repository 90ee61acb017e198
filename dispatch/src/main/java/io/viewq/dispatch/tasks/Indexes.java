package io.viewq.dispatch.tasks;

import io.viewq.dispatch.store.Key;
import io.viewq.dispatch.store.RowCache;
import io.viewq.dispatch.store.Rows;
import io.viewq.dispatch.store.Table;
import io.viewq.group.Invariant;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Any number of ordered indexes, each a B+ tree whose pages are cached rows. An index is named by
 * the key of its root page, and an empty one takes no row.
 *
 * <p>With a store key for each entry, finding the first would mean a scan, which walks over the
 * tombstones of all that was removed lately. Here each step is a look-up by key, one for each level
 * of the tree at worst, and a run of additions or removals is written back as one row a page.
 *
 * <p>Pages are freed when they are empty and never merged: queues drain from the front, so sparse
 * pages do not last.
 */
final class Indexes {
  /** More would make trees shallower, and an addition to a cold page dearer. */
  static final int PAGE_ENTRIES = 64;

  private final Rows<IndexPage> pages;
  private final Ledger ledger;

  Indexes(RowCache cache, Ledger ledger) {
    this.pages = cache.countedRows(Table.INDEXES, IndexPage.CODEC, Keys.PAGE_CENSUS);
    this.ledger = ledger;
  }

  /** Adds an entry with a rank that the index does not have. */
  void add(Key index, Rank rank, Key target) {
    IndexEntry entry = new IndexEntry(rank, target);
    IndexPage root = pages.get(index);
    if (root == null) {
      pages.create(index, new IndexPage(true, entry));
      return;
    }
    IndexEntry upperHalf = addBelow(index, root, entry);
    if (upperHalf != null) {
      IndexPage newRoot = new IndexPage(false, allocate(root));
      newRoot.insert(1, upperHalf);
      pages.put(index, newRoot);
    }
  }

  /** Removes the entry with a rank that the index has. */
  void remove(Key index, Rank rank) {
    IndexPage root = page(index);
    removeBelow(index, root, rank);
    while (!root.isLeaf() && root.size() == 1) {
      Key onlyChild = root.target(0);
      root = page(onlyChild);
      pages.discard(onlyChild);
      pages.put(index, root);
    }
    if (root.size() == 0) {
      pages.delete(index);
    }
  }

  @Nullable IndexEntry first(Key index) {
    IndexPage page = pages.get(index);
    if (page == null) {
      return null;
    }
    while (!page.isLeaf()) {
      page = page(page.target(0));
    }
    return page.get(0);
  }

  /** Returns the first entry at or above the rank. */
  @Nullable IndexEntry ceiling(Key index, Rank rank) {
    List<IndexEntry> found = list(index, rank, 1);
    return found.isEmpty() ? null : found.getFirst();
  }

  boolean contains(Key index, Rank rank) {
    IndexEntry entry = ceiling(index, rank);
    return entry != null && entry.rank().equals(rank);
  }

  /** Returns up to {@code limit} entries at or above the rank, in order. */
  List<IndexEntry> list(Key index, Rank from, int limit) {
    List<IndexEntry> found = new ArrayList<>();
    IndexPage root = pages.get(index);
    if (root != null) {
      collect(root, from, limit, found);
    }
    return found;
  }

  List<IndexEntry> all(Key index) {
    return list(index, Rank.LOWEST, Integer.MAX_VALUE);
  }

  /** Returns the entry for a new page to the right of this one, if it had to be split. */
  private @Nullable IndexEntry addBelow(Key key, IndexPage page, IndexEntry entry) {
    int slot = page.slotFor(entry.rank());
    if (page.isLeaf()) {
      Invariant.check(!page.has(slot, entry.rank()), "an index has a rank twice");
      page.insert(slot, entry);
    } else {

      IndexEntry newChild = addToChild(page, slot, entry);
      if (newChild == null) {
        return null;
      }
      page.insert(++slot, newChild);
    }
    IndexEntry upperHalf =
        page.size() > PAGE_ENTRIES ? allocate(page.split(slot == PAGE_ENTRIES)) : null;
    pages.put(key, page);
    return upperHalf;
  }

  /**
   * In a deep backlog, a leaf in the middle will not be wanted again for long: one that a run of
   * additions has just left behind, or one that had to be fetched for a task's random priority.
   */
  private @Nullable IndexEntry addToChild(IndexPage branch, int slot, IndexEntry entry) {
    Key key = branch.target(slot);
    boolean isFetched = !pages.isCached(key);
    IndexPage child = page(key);
    IndexEntry upperHalf = addBelow(key, child, entry);
    boolean isCold = slot > 0 && (upperHalf != null || (isFetched && slot < branch.size() - 1));
    if (isCold && child.isLeaf() && pages.wouldOverflow(pages.count(), key, child)) {
      pages.pack(key, child);
    }
    return upperHalf;
  }

  private void removeBelow(Key key, IndexPage page, Rank rank) {
    int slot = page.slotFor(rank);
    if (page.isLeaf()) {
      Invariant.check(page.has(slot, rank), "an index lacks the rank to remove");
    } else {
      Key childKey = page.target(slot);
      IndexPage child = page(childKey);
      removeBelow(childKey, child, rank);
      if (child.size() > 0) {
        return;
      }
      pages.discard(childKey);
    }
    page.remove(slot);
    pages.put(key, page);
  }

  private void collect(IndexPage page, Rank from, int limit, List<IndexEntry> found) {
    for (int slot = page.slotFor(from); slot < page.size() && found.size() < limit; slot++) {
      if (page.isLeaf()) {
        found.add(page.get(slot));
      } else {
        collect(page(page.target(slot)), from, limit, found);
      }
    }
  }

  /** Gives the page a new key, and returns the entry for its parent. */
  private IndexEntry allocate(IndexPage page) {
    Key key = Keys.page(ledger.nextPageNumber());
    pages.create(key, page);
    return new IndexEntry(page.get(0).rank(), key);
  }

  private IndexPage page(Key key) {
    return Linked.row(pages.get(key), key);
  }
}
