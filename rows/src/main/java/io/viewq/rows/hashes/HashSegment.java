package io.viewq.rows.hashes;

import io.viewq.rows.RowReader;
import io.viewq.rows.RowWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Says where the entries of one stretch of time are. Their range of hashes is divided evenly among
 * {@linkplain Page pages}, so finding a page takes only arithmetic. A <em>part</em> is a few pages
 * and one {@link BloomFilter} for them.
 *
 * <p>A segment is written a part at a time, from its {@link #inputs}. Until it is whole, they still
 * hold the hashes beyond its last part.
 */
final class HashSegment {
  static final int PAGE_ENTRIES = 512;
  static final int PAGES_PER_PART = 8;
  static final int PART_ENTRIES = PAGE_ENTRIES * PAGES_PER_PART;

  /** A merge may have this many times fewer pages than it reads, which bounds one part's work. */
  private static final int MOST_SHRINKAGE = 4;

  final long number;
  final int pages;

  /** None of its entries names a higher block. */
  final long highestBlock;

  /** The index's clock showed this, or less, as each of its entries was added. */
  final long stamp;

  /** The two segments that it is being merged from. Empty once it is whole. */
  List<HashSegment> inputs = List.of();

  /** Not stored: the filters that have been read, if the segment is small enough to keep them. */
  byte @Nullable [] @Nullable [] filters;

  int writtenParts;
  long entries;

  private HashSegment(long number, int pages, long highestBlock, long stamp) {
    this.number = number;
    this.pages = pages;
    this.highestBlock = highestBlock;
    this.stamp = stamp;
  }

  static HashSegment forEntries(long number, long entries, long highestBlock, long stamp) {
    return new HashSegment(
        number, Math.toIntExact(entries / PAGE_ENTRIES + 1), highestBlock, stamp);
  }

  static HashSegment mergedFrom(long number, HashSegment newer, HashSegment older) {
    HashSegment merged =
        forEntries(
            number,
            newer.weight() + older.weight(),
            Math.max(newer.highestBlock, older.highestBlock),
            Math.max(newer.stamp, older.stamp));
    merged.inputs = List.of(newer, older);
    return merged;
  }

  /**
   * Returns its entries, or more if most of those that it was sized for were dead. Until it is
   * whole, returns its inputs'.
   */
  long weight() {
    return inputs.isEmpty()
        ? Math.max(entries, (long) pages * PAGE_ENTRIES / MOST_SHRINKAGE)
        : inputs.getFirst().weight() + inputs.getLast().weight();
  }

  boolean isWhole() {
    return writtenParts == parts();
  }

  int parts() {
    return Math.ceilDiv(pages, PAGES_PER_PART);
  }

  int pageOf(long hash) {
    return (int) ((hash * pages) >>> Entries.HASH_BITS);
  }

  int partOf(long hash) {
    return pageOf(hash) / PAGES_PER_PART;
  }

  /** Beyond the last part, it returns the number of pages. */
  int firstPageOf(int part) {
    return Math.min(part * PAGES_PER_PART, pages);
  }

  /** Returns the lowest hash that belongs in the page. */
  long startOf(int page) {
    return Math.ceilDiv((long) page << Entries.HASH_BITS, pages);
  }

  void write(RowWriter out) {
    out.unsigned(number).unsigned(pages).unsigned(highestBlock).unsigned(stamp);
    out.unsigned(writtenParts).unsigned(entries).unsigned(inputs.size());
    inputs.forEach(input -> input.write(out));
  }

  static HashSegment read(RowReader in) {
    HashSegment segment =
        new HashSegment(in.unsigned(), in.unsignedInt(), in.unsigned(), in.unsigned());
    segment.writtenParts = in.unsignedInt();
    segment.entries = in.unsigned();
    segment.inputs = in.list(HashSegment::read);
    return segment;
  }
}
