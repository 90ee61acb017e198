package io.viewq.state.tasks;

import io.viewq.rows.Changes;
import io.viewq.rows.EncodedRows;
import io.viewq.rows.Key;
import io.viewq.rows.RowCache;
import io.viewq.rows.RowReader;
import io.viewq.rows.RowWriter;
import io.viewq.rows.Rows;
import io.viewq.rows.Table;
import io.viewq.rows.hashes.HashIndex;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finished tasks in numbered blocks, in the order in which they finished. So each is written once,
 * and one range deletion drops millions. Where the blocks end is up to each replica.
 */
final class Archive implements HashIndex.Blocks {
  /** A look-up reads a whole block, so the task that reaches this size is the last. */
  private static final int FULL_BYTES = 8 << 10;

  private static final int LEAST_TASK_BYTES = 16;

  /** With n, the disk holds up to 1/n more than it must. */
  private static final int SPANS_PER_WINDOW = 32;

  /** The blocks up to a number, which can be dropped at that time. */
  private record Span(long lastBlock, long deadlineMillis) {}

  private final Rows<byte[]> blocks;
  private final HashIndex index;
  private final long spanMillis;
  private final Deque<Span> spans = new ArrayDeque<>();

  /**
   * The block after {@link #lastBlock}: each task's key and then its record, with their lengths.
   */
  private final RowWriter open = new RowWriter();

  private long openDeadlineMillis;
  private long latestMillis;
  private long lastBlock;
  private long lastDroppedBlock;

  // The same two numbers, as the store has them.
  private long writtenLastBlock;
  private long writtenLastDroppedBlock;

  Archive(RowCache cache, Ledger ledger, long hashSalt) {
    this.blocks = cache.rows(Table.ARCHIVE, new EncodedRows());
    this.index = new HashIndex(cache, Keys.FINISHED_HASHES, hashSalt, this, ledger::lastTicket);
    this.spanMillis = ledger.keepFinishedMillis / SPANS_PER_WINDOW + 1;
    byte[] head = cache.store().get(Table.ROWS, Keys.ARCHIVE_HEAD.bytes());
    if (head != null) {
      RowReader in = new RowReader(head);
      lastDroppedBlock = in.unsigned();
      spans.addAll(in.list(_ -> new Span(in.unsigned(), in.unsigned())));
      lastBlock = spans.isEmpty() ? lastDroppedBlock : spans.getLast().lastBlock();
    }
    writtenLastBlock = lastBlock;
    writtenLastDroppedBlock = lastDroppedBlock;
    blocks.dropBlocks(Keys.archived(lastBlock + 1), Keys.archived(Long.MAX_VALUE));
  }

  void add(FinishedTask finished) {
    Key key = finished.task().key;
    open.unsigned(key.length()).raw(key.bytes(), 0, key.length());
    int part = open.beginPart();
    finished.write(open).endPart(part);
    openDeadlineMillis = finished.deadlineMillis();
    index.add(key, lastBlock + 1);
    if (open.size() >= FULL_BYTES) {
      seal();
    }
  }

  /**
   * Returns the last that was added with the key, even if its time is over. It may miss one that
   * was added by the time of that ticket.
   */
  @Nullable FinishedTask find(Key task, long sinceTicket) {
    for (long number : index.find(task, sinceTicket)) {
      RowReader block = read(number);
      RowReader last = null;
      while (block.hasMore()) {
        if (block.isPart(task.bytes())) {
          last = block.part();
        } else {
          block.skipPart();
        }
      }
      if (last != null) {
        return FinishedTask.read(task, last);
      }
    }
    return null;
  }

  /** Lets the next write-back drop the blocks whose time is over by then. */
  void advanceTo(long nowMillis) {
    latestMillis = nowMillis;
  }

  @Override
  public boolean isLive(long block) {
    return block > lastDroppedBlock;
  }

  @Override
  public boolean areDeadUpTo(long block) {
    return !isLive(block);
  }

  @Override
  public long mostKeys() {
    return (lastBlock + 1 - lastDroppedBlock) * FULL_BYTES / LEAST_TASK_BYTES;
  }

  @Override
  public List<Key> keysIn(long number) {
    List<Key> keys = new ArrayList<>();
    for (RowReader block = read(number); block.hasMore(); block.part()) {
      keys.add(Key.wrap(block.part().rest()));
    }
    return keys;
  }

  /** Must come before each write-back of the cache. */
  void flush() {
    if (open.size() > 0) {
      seal();
    }
    while (!spans.isEmpty() && spans.getFirst().deadlineMillis() <= latestMillis) {
      lastDroppedBlock = spans.removeFirst().lastBlock();
    }
    index.flush();
  }

  /** Must follow each write-back of the cache, which may hold the blocks that are dropped. */
  void writeBack(Changes changes) {
    index.writeBack(changes);
    boolean hasDropped = writtenLastDroppedBlock < lastDroppedBlock;
    if (hasDropped) {
      changes.deleteRange(
          Table.ARCHIVE,
          Keys.archived(writtenLastDroppedBlock + 1).bytes(),
          Keys.archived(lastDroppedBlock + 1).bytes());
    }
    if (hasDropped || writtenLastBlock != lastBlock) {
      RowWriter head = new RowWriter().unsigned(lastDroppedBlock).unsigned(spans.size());
      spans.forEach(span -> head.unsigned(span.lastBlock()).unsigned(span.deadlineMillis()));
      changes.put(Table.ROWS, Keys.ARCHIVE_HEAD.bytes(), head.finish());
      writtenLastBlock = lastBlock;
      writtenLastDroppedBlock = lastDroppedBlock;
    }
  }

  private RowReader read(long number) {
    Key key = Keys.archived(number);
    return number > lastBlock
        ? new RowReader(open.array(), 0, open.size())
        : new RowReader(Linked.row(blocks.peek(key), key));
  }

  private void seal() {
    blocks.createBlock(Keys.archived(++lastBlock), open.finish());
    if (!spans.isEmpty()
        && spans.getLast().deadlineMillis() / spanMillis == openDeadlineMillis / spanMillis) {
      spans.removeLast();
    }
    spans.addLast(new Span(lastBlock, openDeadlineMillis));
  }
}
