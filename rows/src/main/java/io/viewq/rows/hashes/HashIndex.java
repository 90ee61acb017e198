package io.viewq.rows.hashes;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.viewq.rows.Changes;
import io.viewq.rows.Key;
import io.viewq.rows.RowCache;
import io.viewq.rows.RowReader;
import io.viewq.rows.RowWriter;
import io.viewq.rows.Store;
import io.viewq.rows.Table;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * Tells in which numbered blocks a key may be. It keeps only a hash of each key, so the caller must
 * look in the block, which is a run or a block of the archive. That also spares deletions: an entry
 * stays until its whole block is dead.
 *
 * <p>A row for each key would cost the store an insertion, a deletion and their share of a dozen
 * compactions, and each of those far more than this index spends in all. It is a log-structured
 * merge of its own. Recent entries become a sorted {@link HashSegment}, and neighbouring segments
 * of like size are merged, so there are logarithmically many. Additions pay for that in small
 * steps.
 *
 * <p>All of it is rows in the group's store, so it is written back, recovered and transferred with
 * the blocks.
 */
public final class HashIndex {
  /** Says which blocks still exist. One that has died never comes back. */
  public interface Blocks {
    boolean isLive(long block);

    /** Whether it is certain that this block and all lower ones are dead. */
    boolean areDeadUpTo(long block);

    /** Returns a bound on the keys that the live blocks have been given. */
    long mostKeys();

    /** Returns the keys that a live block still has. It is seldom asked. */
    List<Key> keysIn(long block);
  }

  /** Two segments are merged once the older is at most this many times as large. */
  private static final int SIZE_RATIO = 3;

  /** Merges take a step after this many, so each ends before an eighth as many have come on top. */
  private static final int ADDITIONS_PER_STEP = HashSegment.PART_ENTRIES / 8;

  /** Sorting this many takes about a millisecond. */
  private static final int MOST_RECENT_ENTRIES = 1 << 16;

  /** Recent entries then take under a tenth as much as the cache. */
  private static final int CACHE_BYTES_PER_RECENT_ENTRY = 512;

  /** Only writing a segment prunes {@link Repeats}. */
  private static final int MOST_RECENT_REPEATS = 3;

  /** The further steps that each write-back then takes, which cost it a few milliseconds. */
  private static final int STEPS_WHILE_MOSTLY_DEAD = 8;

  private static final long[] NO_BLOCKS = {};

  private final RowCache cache;
  private final SegmentRows rows;
  private final Blocks blocks;
  private final LongSupplier clock;
  private final Key headKey;
  private final long salt;

  /** Whatever two keys are chosen, they collide under hardly any salt. */
  private final Hasher64 hasher;

  /** Newest first. */
  private final List<HashSegment> segments = new ArrayList<>();

  private long lastSegmentNumber;
  private final RecentEntries recent = new RecentEntries();

  /** Whether a look-up has met {@link #MOST_RECENT_REPEATS} of them. */
  private boolean hasMetRepeats;

  private long highestBlock;
  private int additionsSinceStep;
  private byte[] writtenHead;

  /**
   * Resumes from the store.
   *
   * @param tag begins all of its keys
   * @param newSalt is used, and stored, if the index is new. A client that knew it could choose
   *     keys that collide.
   * @param clock never goes back
   */
  public HashIndex(RowCache cache, int tag, long newSalt, Blocks blocks, LongSupplier clock) {
    this.cache = cache;
    this.rows = new SegmentRows(cache, tag, blocks, new Repeats(blocks, this::hashOf));
    this.blocks = blocks;
    this.clock = clock;
    this.headKey = Key.tagged(tag).build();
    Store store = cache.store();
    byte[] head = store.get(Table.ROWS, headKey.bytes());
    if (head == null) {
      salt = newSalt;
    } else {
      RowReader in = new RowReader(head);
      salt = in.fixed();
      lastSegmentNumber = in.unsigned();
      segments.addAll(in.list(HashSegment::read));
    }
    hasher = Hashing.polymurHash2_0(0, salt);
    writtenHead = encodeHead();
  }

  public void add(Key key, long block) {
    recent.add(hashOf(key), block);
    highestBlock = Math.max(highestBlock, block);
    long most = cache.capacityBytes() / CACHE_BYTES_PER_RECENT_ENTRY;
    if (recent.size() >= Math.clamp(most, HashSegment.PAGE_ENTRIES, MOST_RECENT_ENTRIES)) {
      flush();
      return;
    }
    if (hasMetRepeats) {
      // One key can cause this at every fourth addition, so it must not drive the large merges.
      writeRecent();
      advanceMerges(/* mostParts= */ 1);
    }
    if (++additionsSinceStep >= ADDITIONS_PER_STEP) {
      step();
    }
  }

  /**
   * Returns live blocks, highest first. Among them is the highest that has the key, if any. It may
   * leave out what was added while the clock showed {@code since} or less.
   */
  public long[] find(Key key, long since) {
    long hash = hashOf(key);
    Entries found = new Entries(0);
    recent.find(hash, found);
    hasMetRepeats |= found.size() >= MOST_RECENT_REPEATS;
    for (int i = 0; i < segments.size() && segments.get(i).stamp > since; i++) {
      rows.find(segments.get(i), hash, found);
    }
    return found.size() == 0 ? NO_BLOCKS : found.liveBlocksDescending(blocks);
  }

  /** Makes rows of the recent entries. Must come before each write-back of the cache. */
  public void flush() {
    for (int i = segments.size() - 1; i >= 0; i--) {
      if (blocks.areDeadUpTo(segments.get(i).highestBlock)) {
        rows.drop(segments.remove(i));
      }
    }

    // A segment is only ever rewritten by merging it with another, if need be an empty one.
    boolean needsPartner = segments.size() == 1 && segments.getFirst().isWhole() && isMostlyDead();
    if (needsPartner || (recent.size() > 0 && !blocks.areDeadUpTo(highestBlock))) {
      writeRecent();
      step();
    } else {
      forgetRecent();
    }
    for (int steps = 0; steps < STEPS_WHILE_MOSTLY_DEAD && isMostlyDead(); steps++) {
      step();
    }
  }

  /** Must follow each write-back of the cache. */
  public void writeBack(Changes changes) {
    rows.writeDrops(changes);
    byte[] head = encodeHead();
    if (!Arrays.equals(head, writtenHead)) {
      changes.put(Table.ROWS, headKey.bytes(), head);
      writtenHead = head;
    }
  }

  private void writeRecent() {
    Entries entries = recent.sorted();
    HashSegment segment =
        HashSegment.forEntries(
            ++lastSegmentNumber, entries.size(), highestBlock, clock.getAsLong());
    rows.writeAll(segment, entries);
    segments.addFirst(segment);
    forgetRecent();
  }

  private void forgetRecent() {
    recent.clear();
    hasMetRepeats = false;
    highestBlock = 0;
  }

  private void step() {
    additionsSinceStep = 0;
    advanceMerges(Integer.MAX_VALUE);
  }

  /**
   * Takes each merge of up to that many parts one part further, and begins those that are due.
   * Going from the newest, the small ones follow each other at once, and so never reach the store.
   */
  private void advanceMerges(int mostParts) {
    for (int i = 0; i < segments.size(); ) {
      if (segments.get(i).isWhole() && isDueForMerge(i)) {
        HashSegment older = segments.remove(i + 1);
        segments.set(i, HashSegment.mergedFrom(++lastSegmentNumber, segments.get(i), older));
      }
      HashSegment segment = segments.get(i);
      if (!segment.isWhole() && segment.parts() <= mostParts) {
        rows.mergePart(segment);
        if (segment.isWhole()) {
          continue; // It may now be due for its next merge.
        }
      }
      i++;
    }
  }

  private boolean isDueForMerge(int newer) {
    return newer + 1 < segments.size()
        && segments.get(newer + 1).isWhole()
        && (segments.get(newer).weight() * SIZE_RATIO >= segments.get(newer + 1).weight()
            || isMostlyDead());
  }

  /** Additions alone would never purge the index of a backlog that has been drained. */
  private boolean isMostlyDead() {
    long weight = 0;
    for (HashSegment segment : segments) {
      weight += segment.weight();
    }
    return weight > 2 * blocks.mostKeys() + HashSegment.PART_ENTRIES;
  }

  long hashOf(Key key) {
    return hasher.hashBytesToLong(key.bytes()) >>> (Long.SIZE - Entries.HASH_BITS);
  }

  private byte[] encodeHead() {
    RowWriter out =
        new RowWriter().fixed(salt).unsigned(lastSegmentNumber).unsigned(segments.size());
    segments.forEach(segment -> segment.write(out));
    return out.finish();
  }
}
