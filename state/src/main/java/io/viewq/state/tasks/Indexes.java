package io.viewq.state.tasks;

import io.viewq.group.Invariant;
import io.viewq.rows.Key;
import io.viewq.rows.RowCache;
import io.viewq.rows.Rows;
import io.viewq.rows.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Any number of ordered indexes, each a B+ tree whose pages are cached rows. An index is named by
 * the key of its root page, and an empty one takes no row.
 *
 * <p>With a store key for each entry, finding the first would mean a scan, which walks over the
 * tombstones of all that was removed lately. Here each step is a look-up by key, one for each level
 * of the tree at worst, and a run of additions or removals is written back as one row a page.
 *
 * <p>Branches count the entries below them and know the earliest {@link Rank#readyMillis}. So it
 * takes one descent to count any number of entries, or to pass over any number that are not ready.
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
    this.pages =
        cache
            .countedRows(Table.INDEXES, IndexPage.CODEC, Keys.PAGE_CENSUS)
            .carriedUnder(Keys.CARRIED_PAGES);
    this.ledger = ledger;
  }

  /** Adds an entry with a rank that the index does not have. */
  void add(Key index, Rank rank, Key target) {
    IndexPage root = pages.get(index);
    if (root == null) {
      root = new IndexPage(index);
      root.insert(0, rank, target);
      pages.create(index, root);
      return;
    }
    IndexPage upper = addBelow(root, rank, target);
    if (upper != null) {
      adopt(root, 0, root.pushDown(nextPageKey()));
      adopt(root, 1, upper);
      pages.put(root.key, root);
    }
  }

  /** Removes the entry with a rank that the index has. */
  void remove(Key index, Rank rank) {
    IndexPage root = page(index);
    removeBelow(root, rank);
    while (!root.isLeaf() && root.size() == 1) {
      IndexPage onlyChild = page(root.target(0));
      root.swapWith(onlyChild);
      pages.discard(onlyChild.key);
      pages.put(root.key, root);
    }
    if (root.size() == 0) {
      pages.delete(index);
    }
  }

  @Nullable IndexEntry first(Key index) {
    return first(index, Long.MAX_VALUE);
  }

  /** Returns the first entry that is ready by that time. */
  @Nullable IndexEntry first(Key index, long millis) {
    IndexPage page = pages.get(index);
    while (page != null) {
      int slot = page.firstReadyBy(millis, 0);
      if (slot == page.size()) {
        return null;
      } else if (page.isLeaf()) {
        return page.get(slot);
      }
      page = page(page.target(slot));
    }
    return null;
  }

  /** Returns the first entry at or above the rank. */
  @Nullable IndexEntry ceiling(Key index, Rank rank) {
    return ceiling(index, rank, Long.MAX_VALUE);
  }

  /** Returns the first entry at or above the rank that is ready by that time. */
  @Nullable IndexEntry ceiling(Key index, Rank rank, long millis) {
    IndexPage root = pages.get(index);
    return root == null ? null : ceiling(root, rank, millis);
  }

  private @Nullable IndexEntry ceiling(IndexPage page, Rank rank, long millis) {
    for (int slot = page.firstReadyBy(millis, page.slotFor(rank));
        slot < page.size();
        slot = page.firstReadyBy(millis, slot + 1)) {
      IndexEntry found =
          page.isLeaf() ? page.get(slot) : ceiling(page(page.target(slot)), rank, millis);
      if (found != null) {
        return found;
      }
    }
    return null;
  }

  /** Returns the last entry at or below the rank. */
  @Nullable IndexEntry floor(Key index, Rank rank) {
    IndexPage root = pages.get(index);
    return root == null ? null : floor(root, rank);
  }

  /** The child for the rank may have lost all its entries up to there. */
  private @Nullable IndexEntry floor(IndexPage page, Rank rank) {
    int slot = page.slotFor(rank);
    if (page.isLeaf()) {
      int last = page.has(slot, rank) ? slot : slot - 1;
      return last < 0 ? null : page.get(last);
    }
    IndexEntry found = floor(page(page.target(slot)), rank);
    return found != null || slot == 0 ? found : floor(page(page.target(slot - 1)), rank);
  }

  /** Leaves the cache as it is. */
  boolean isEmpty(Key index) {
    return pages.peek(index) == null;
  }

  /** Returns the zones with that prefix that have an index under that tag, some of them twice. */
  Stream<String> zonesWithIndex(int tag, String prefix) {
    return pages.firstTexts(tag, prefix, index -> !isEmpty(index));
  }

  /** Spares the store the look-up of an index that the caller knows to be empty. */
  void noteEmpty(Key index) {
    pages.noteAbsent(index);
  }

  /** Makes room in the cache, if the index is empty. */
  void forgetIfEmpty(Key index) {
    pages.forgetAbsence(index);
  }

  /** Leaves the cache as it is. */
  boolean areEmpty(List<Key> all) {
    return pages.lacksAll(all);
  }

  boolean contains(Key index, Rank rank) {
    IndexPage page = pages.get(index);
    while (page != null && !page.isLeaf()) {
      page = page(page.target(page.slotFor(rank)));
    }
    return page != null && page.has(page.slotFor(rank), rank);
  }

  /** Returns up to {@code limit} entries at or above the rank, in order. */
  List<IndexEntry> list(Key index, Rank from, int limit) {
    return list(index, from, Long.MAX_VALUE, limit);
  }

  /** The same, of the entries that are ready by that time. */
  List<IndexEntry> list(Key index, Rank from, long millis, int limit) {
    List<IndexEntry> found = new ArrayList<>(1);
    IndexPage root = pages.get(index);
    if (root != null) {
      collect(root, from, millis, limit, found);
    }
    return found;
  }

  long countBelow(Key index, Rank rank) {
    long count = 0;
    IndexPage page = pages.get(index);
    while (page != null) {
      int slot = page.slotFor(rank);
      count += page.countBefore(slot);
      page = page.isLeaf() ? null : page(page.target(slot));
    }
    return count;
  }

  /** Returns when the earliest entry in {@code [from, to)} is ready, or the end of time. */
  long earliestMillis(Key index, Rank from, Rank to) {
    IndexPage root = pages.get(index);
    return root == null ? Long.MAX_VALUE : earliestMillis(root, from, to);
  }

  private long earliestMillis(IndexPage page, Rank from, Rank to) {
    int first = page.slotFor(from);
    int last = page.isLeaf() ? page.slotFor(to) - 1 : page.slotFor(to);
    long millis = Long.MAX_VALUE;
    for (int slot = first; slot <= last; slot++) {
      // Only the children at the ends can have entries outside the range.
      boolean isWithin = page.isLeaf() || (first < slot && slot < last);
      long earliest =
          isWithin ? page.earliestMillis(slot) : earliestMillis(page(page.target(slot)), from, to);
      millis = Math.min(millis, earliest);
    }
    return millis;
  }

  /** Returns a new page for the right of this one, if it had to be split. */
  private @Nullable IndexPage addBelow(IndexPage page, Rank rank, Key target) {
    int bytesBefore = page.heapBytes();
    int slot = page.slotFor(rank);
    if (page.isLeaf()) {
      Invariant.check(!page.has(slot, rank), "an index has a rank twice");
      page.insert(slot, rank, target);
    } else {
      IndexPage newChild = addToChild(page, slot, rank, target);
      if (newChild != null) {
        adopt(page, ++slot, newChild);
      }
    }
    IndexPage upper =
        page.size() > PAGE_ENTRIES ? page.split(nextPageKey(), slot == PAGE_ENTRIES) : null;
    pages.changed(page, page.heapBytes() - bytesBefore);
    return upper;
  }

  /**
   * In a deep backlog, a leaf in the middle will not be wanted again for long: one that a run of
   * additions has just left behind, or one that had to be fetched for a task's random priority.
   */
  private @Nullable IndexPage addToChild(IndexPage branch, int slot, Rank rank, Key target) {
    Key key = branch.target(slot);
    boolean isFetched = !pages.isCached(key);
    IndexPage child = page(key);
    IndexPage upper = addBelow(child, rank, target);
    if (upper == null) {
      branch.noteAddedBelow(slot, rank);
    } else {
      branch.summarize(slot, child);
    }
    boolean isCold = slot > 0 && (upper != null || (isFetched && slot < branch.size() - 1));
    if (isCold && child.isLeaf() && pages.wouldOverflow(pages.count(), key, child)) {
      pages.pack(key, child);
    }
    return upper;
  }

  private void removeBelow(IndexPage page, Rank rank) {
    int slot = page.slotFor(rank);
    if (page.isLeaf()) {
      Invariant.check(page.has(slot, rank), "an index lacks the rank to remove");
    } else {
      IndexPage child = page(page.target(slot));
      removeBelow(child, rank);
      if (child.size() > 0) {
        page.noteRemovedBelow(slot, rank, child);
        pages.changed(page);
        return;
      }
      pages.discard(child.key);
    }
    int bytesBefore = page.heapBytes();
    page.remove(slot);
    pages.changed(page, page.heapBytes() - bytesBefore);
  }

  private void collect(IndexPage page, Rank from, long millis, int limit, List<IndexEntry> found) {
    for (int slot = page.firstReadyBy(millis, page.slotFor(from));
        slot < page.size() && found.size() < limit;
        slot = page.firstReadyBy(millis, slot + 1)) {
      if (page.isLeaf()) {
        found.add(page.get(slot));
      } else {
        collect(page(page.target(slot)), from, millis, limit, found);
      }
    }
  }

  /** Takes a child that is not a row yet. */
  private void adopt(IndexPage branch, int slot, IndexPage child) {
    pages.create(child.key, child);
    branch.insert(slot, child.rank(0), child.key);
    branch.summarize(slot, child);
  }

  private Key nextPageKey() {
    return Keys.page(ledger.nextPageNumber());
  }

  private IndexPage page(Key key) {
    return Linked.row(pages.get(key), key);
  }
}
