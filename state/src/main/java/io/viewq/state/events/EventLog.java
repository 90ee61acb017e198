package io.viewq.state.events;

import com.dynatrace.hash4j.hashing.Hashing;
import io.viewq.group.Invariant;
import io.viewq.protocol.wire.Event;
import io.viewq.rows.Changes;
import io.viewq.rows.EncodedRows;
import io.viewq.rows.Key;
import io.viewq.rows.Name;
import io.viewq.rows.RowCache;
import io.viewq.rows.RowReader;
import io.viewq.rows.RowWriter;
import io.viewq.rows.Rows;
import io.viewq.rows.Table;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * A group's events, numbered in their order. Each full {@link Block} is written once, and one range
 * deletion drops any number of them. The block that is being filled is kept in the head row, so
 * blocks end at the same events on every replica, whenever each writes back.
 *
 * <p>How long events are kept changes no result and no number, so replicas may differ in it.
 */
public final class EventLog {
  /** The number of a group's first event. */
  static final long FIRST = Block.SLOTS;

  /** With n, events are kept up to 1/n longer than they must be. */
  private static final int SPANS_PER_WINDOW = 32;

  /**
   * The events from a number up to the next span, with the times of the first and the last. It has
   * no deadline of its own, so a shorter {@code keepMillis} applies to it at once.
   */
  private static final class Span {
    final long first;
    final long fromMillis;
    long toMillis;

    Span(long first, long fromMillis, long toMillis) {
      this.first = first;
      this.fromMillis = fromMillis;
      this.toMillis = toMillis;
    }
  }

  private final Rows<byte[]> blocks;
  private final int tag;
  private final Key headKey;
  private final long keepMillis;
  private final EventRanges stretches = new EventRanges();
  private final Deque<Span> spans = new ArrayDeque<>();
  private final BlockWriter open = new BlockWriter();
  private long mark = EventRanges.markOf(0, 0);
  private long end = FIRST;

  // These spare each event the way through two collections, which is six misses in a cold cache.
  private long markOfLast;
  private @Nullable Span openSpan;

  private long digestOfFullBlocks;

  // What the store has.
  private long writtenFirst;
  private long writtenEnd;

  /**
   * Resumes from the store. All times that it is given are on one clock, which never goes back.
   *
   * @param tag begins all of its keys
   */
  public EventLog(RowCache cache, int tag, long keepMillis) {
    this.blocks = cache.rows(Table.ARCHIVE, new EncodedRows());
    this.tag = tag;
    this.headKey = Key.tagged(tag).build();
    this.keepMillis = keepMillis;
    byte[] head = cache.store().get(Table.ROWS, headKey.bytes());
    if (head != null) {
      readHead(new RowReader(head));
    }
    writtenFirst = first();
    writtenEnd = end;
  }

  /** Must come before the first {@link #add}. See {@link Rows#dropBlocks}. */
  public void dropBlocksAhead() {
    blocks.dropBlocks(keyOf(end / Block.SLOTS), keyOf(Long.MAX_VALUE));
  }

  /** Takes the cluster and the group's era, to which the following events belong. */
  public void noteEra(long clusterId, long era) {
    mark = EventRanges.markOf(clusterId, era);
  }

  /**
   * Appends an event, and returns its number.
   *
   * @param atMillis by the group's wall clock
   * @param by the worker whose write caused it, if any
   */
  public long add(
      EventSubject task,
      Event.Kind kind,
      long atMillis,
      long position,
      @Nullable Name by,
      EventDetails details,
      long nowMillis) {
    long number = end++;
    if (mark != markOfLast) {
      stretches.note(mark, number);
      markOfLast = mark;
    }
    Span span = openSpan;
    if (span == null || nowMillis > span.fromMillis + keepMillis / SPANS_PER_WINDOW) {
      span = openSpan = new Span(number, nowMillis, nowMillis);
      spans.addLast(span);
    }
    span.toMillis = nowMillis;
    open.add(number, task, kind, atMillis, position, by, details);
    if (end % Block.SLOTS == 0 || open.isLarge()) {
      byte[] block = open.encode();
      open.clear();
      blocks.createBlock(keyOf(number / Block.SLOTS), block);
      digestOfFullBlocks = hash(digestOfFullBlocks, block);
      end = Math.ceilDiv(end, Block.SLOTS) * Block.SLOTS;
    }
    return number;
  }

  /** Returns a hash of all events that the group has ever had, or 0 if there were none. */
  public long digest() {
    return end == FIRST ? 0 : hash(digestOfFullBlocks, open.encode());
  }

  /** Returns when {@link #dropExpired} will have work, or {@link Long#MAX_VALUE}. */
  public long nextDropMillis() {
    return spans.isEmpty() ? Long.MAX_VALUE : spans.getFirst().toMillis + keepMillis + 1;
  }

  public void dropExpired(long nowMillis) {
    while (nextDropMillis() <= nowMillis) {
      spans.removeFirst();
    }
    openSpan = spans.peekLast();
  }

  /** Drops the events before that one, which is at most the {@link #end}, ahead of their time. */
  public void dropBefore(long number) {
    while (first() < number) {
      Span oldest = spans.removeFirst();
      if (first() > number) {
        spans.addFirst(new Span(number, oldest.fromMillis, oldest.toMillis));
      }
    }
    openSpan = spans.peekLast();
  }

  /** Returns the time of the oldest event that is kept, or {@link Long#MAX_VALUE}. */
  public long oldestMillis() {
    return spans.isEmpty() ? Long.MAX_VALUE : spans.getFirst().fromMillis;
  }

  /** Returns how long ago the oldest span ended, at that time or else at the newest event. */
  public long keptMillisAt(long nowMillis) {
    return spans.isEmpty()
        ? 0
        : Math.max(nowMillis, spans.getLast().toMillis) - spans.getFirst().toMillis;
  }

  /** Must follow each write-back of the cache, which may hold blocks that have been dropped. */
  public void writeBack(Changes changes) {
    if (writtenFirst / Block.SLOTS < first() / Block.SLOTS) {
      changes.deleteRange(
          Table.ARCHIVE,
          keyOf(writtenFirst / Block.SLOTS).bytes(),
          keyOf(first() / Block.SLOTS).bytes());
    }
    if (writtenFirst != first() || writtenEnd != end) {
      changes.put(Table.ROWS, headKey.bytes(), encodeHead());
      writtenFirst = first();
      writtenEnd = end;
    }
  }

  /** Returns the number from which on events are kept. */
  public long first() {
    return spans.isEmpty() ? end : spans.getFirst().first;
  }

  /** Returns the number that the next event will get. */
  public long end() {
    return end;
  }

  EventRanges stretches() {
    return stretches;
  }

  /**
   * Reads the block of a number from {@link #first} to {@link #end}, and leaves the cache as it is.
   */
  BlockReader blockOf(long number) {
    long block = number / Block.SLOTS;
    return block == end / Block.SLOTS
        ? open.read(block)
        : BlockReader.of(block, new RowReader(Invariant.present(blocks.peek(keyOf(block)))));
  }

  private byte[] encodeHead() {
    RowWriter out = new RowWriter().unsigned(end).fixed(digestOfFullBlocks).unsigned(spans.size());
    spans.forEach(
        span -> out.unsigned(span.first).unsigned(span.fromMillis).unsigned(span.toMillis));
    stretches.write(out);
    byte[] block = open.encode();
    return out.raw(block, 0, block.length).finish();
  }

  private void readHead(RowReader in) {
    end = in.unsigned();
    digestOfFullBlocks = in.fixed();
    spans.addAll(in.list(_ -> new Span(in.unsigned(), in.unsigned(), in.unsigned())));
    openSpan = spans.peekLast();
    stretches.read(in);
    open.resume(in);
  }

  private Key keyOf(long block) {
    return Key.tagged(tag).number(block).build();
  }

  private static long hash(long seed, byte[] block) {
    return Hashing.komihash5_0(seed).hashBytesToLong(block);
  }
}
