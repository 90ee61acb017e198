package io.viewq.rows.hashes;

import io.viewq.group.Invariant;
import io.viewq.rows.Changes;
import io.viewq.rows.EncodedRows;
import io.viewq.rows.Key;
import io.viewq.rows.RowCache;
import io.viewq.rows.Rows;
import io.viewq.rows.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Reads, writes and merges the pages and filters of one index's {@linkplain HashSegment segments}.
 * Most stay in the group's cache only until they are written. The store has a cache for them that
 * all groups share, since a group needs its filters on just the replica that sends its enqueues.
 */
final class SegmentRows {
  private static final int FILTER = 0;
  private static final int PAGE = 1;

  /** Sizes fall by half or more, so all such segments' filters take under a tenth of the cache. */
  private static final int CACHE_BYTES_PER_KEPT_FILTER = 128 << 10;

  /**
   * A small segment is soon merged, so its pages stay cached. They take under an eighth of that.
   */
  private static final int CACHE_BYTES_PER_CACHED_PART = 512 << 10;

  /** Lists for the part that is being written. Making them anew was a tenth of all allocation. */
  private record Lists(Entries part, Entries newer) {}

  private static final ThreadLocal<Lists> LISTS =
      ThreadLocal.withInitial(() -> new Lists(new Entries(0), new Entries(0)));

  private final RowCache cache;
  private final Rows<byte[]> rows;
  private final int tag;
  private final HashIndex.Blocks blocks;
  private final Repeats repeats;

  /** The numbers of the segments that the next write-back deletes whole. */
  private final List<Long> dropped = new ArrayList<>();

  SegmentRows(RowCache cache, int tag, HashIndex.Blocks blocks, Repeats repeats) {
    this.repeats = repeats;
    this.cache = cache;
    this.rows = cache.rows(Table.HASHES, new EncodedRows());
    this.tag = tag;
    this.blocks = blocks;
  }

  /** Adds the segment's entries with that hash to the list, if their blocks are live. */
  void find(HashSegment segment, long hash, Entries found) {
    int part = segment.partOf(hash);
    if (part >= segment.writtenParts) {
      find(segment.inputs.getFirst(), hash, found);
      find(segment.inputs.getLast(), hash, found);
    } else if (BloomFilter.mayHave(filter(segment, part), hash)) {
      new Page(read(key(segment, PAGE, segment.pageOf(hash))))
          .collect(hash, hash + 1, blocks, found);
    }
  }

  /** Writes all of a new segment, from a sorted list. */
  void writeAll(HashSegment segment, Entries sorted) {
    for (int place = 0; !segment.isWhole(); ) {
      long end = startOfPart(segment, segment.writtenParts + 1);
      Entries part = LISTS.get().part().clear();
      for (; place < sorted.size() && sorted.hash(place) < end; place++) {
        if (blocks.isLive(sorted.block(place))) {
          part.add(sorted.hash(place), sorted.block(place));
        }
      }
      writePart(segment, part);
    }
  }

  /** Merges the segment's next part, and deletes the rows of its inputs that are used up. */
  void mergePart(HashSegment segment) {
    long from = startOfPart(segment, segment.writtenParts);
    long to = startOfPart(segment, segment.writtenParts + 1);
    Entries merged = takeRange(segment.inputs.getLast(), from, to, LISTS.get().part());
    merged.merge(takeRange(segment.inputs.getFirst(), from, to, LISTS.get().newer()));
    writePart(segment, merged);
    if (segment.isWhole()) {
      segment.inputs = List.of();
    }
    long nextTo = startOfPart(segment, segment.writtenParts + 1);
    for (HashSegment input : segment.inputs) {
      rows.prefetch(
          IntStream.rangeClosed(input.pageOf(to - 1) + 1, input.pageOf(nextTo - 1))
              .mapToObj(page -> key(input, PAGE, page))
              .toList());
    }
  }

  void drop(HashSegment segment) {
    dropped.add(segment.number);
    segment.inputs.forEach(this::drop);
  }

  /** Must follow the cache's write-back, which may hold rows of the dropped segments. */
  void writeDrops(Changes changes) {
    for (long number : dropped) {
      changes.deleteRange(Table.HASHES, startOfKeys(number), startOfKeys(number + 1));
    }
    dropped.clear();
  }

  /** Most of the segments that a look-up passes are small, and it need not search for theirs. */
  private byte[] filter(HashSegment segment, int part) {
    byte[] filter = segment.filters == null ? null : segment.filters[part];
    if (filter == null) {
      Key key = key(segment, FILTER, part);
      filter =
          rows.isCached(key) ? read(key) : Invariant.present(cache.store().getOften(key.bytes()));
    }
    keepIfSmall(segment, part, filter);
    return filter;
  }

  private void keepIfSmall(HashSegment segment, int part, byte[] filter) {
    if (segment.parts() > cache.capacityBytes() / CACHE_BYTES_PER_KEPT_FILTER) {
      segment.filters = null;
      return;
    }
    if (segment.filters == null) {
      segment.filters = new byte[segment.parts()][];
    }
    if (segment.filters[part] == null) {
      segment.filters[part] = filter;
    }
  }

  private Entries takeRange(HashSegment input, long from, long to, Entries taken) {
    taken.clear();
    for (int page = input.pageOf(from); page <= input.pageOf(to - 1); page++) {
      Key key = key(input, PAGE, page);
      new Page(read(key)).collect(from, to, blocks, taken);
      if (input.startOf(page + 1) <= to) {
        rows.discard(key);
        int part = page / HashSegment.PAGES_PER_PART;
        if (page + 1 == input.firstPageOf(part + 1)) {
          rows.discard(key(input, FILTER, part));
        }
      }
    }
    return taken;
  }

  private void writePart(HashSegment segment, Entries all) {
    Entries sorted = repeats.prune(all);
    int part = segment.writtenParts++;
    int end = 0;
    for (int page = segment.firstPageOf(part); page < segment.firstPageOf(part + 1); page++) {
      int start = end;
      while (end < sorted.size() && segment.pageOf(sorted.hash(end)) == page) {
        end++;
      }
      Key key = key(segment, PAGE, page);
      if (segment.parts() <= Math.ceilDiv(cache.capacityBytes(), CACHE_BYTES_PER_CACHED_PART)) {
        rows.create(key, Page.encode(sorted, start, end));
      } else {
        rows.createAway(key, Page.encode(sorted, start, end));
      }
    }
    Invariant.check(end == sorted.size(), "a hash is outside its part");
    byte[] filter = BloomFilter.of(sorted);
    rows.createAway(key(segment, FILTER, part), filter);
    keepIfSmall(segment, part, filter);
    segment.entries += sorted.size();
  }

  private static long startOfPart(HashSegment segment, int part) {
    return segment.startOf(segment.firstPageOf(part));
  }

  private byte[] read(Key key) {
    return Invariant.present(rows.peek(key));
  }

  private Key key(HashSegment segment, int kind, int number) {
    return Key.tagged(tag).number(segment.number).number(kind).number(number).build();
  }

  private byte[] startOfKeys(long segment) {
    return Key.tagged(tag).number(segment).build().bytes();
  }
}
