package io.viewq.state.events;

import io.viewq.protocol.wire.Event;
import io.viewq.rows.RowReader;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Goes through the events of a {@link Block}. Passing over one makes no object, and a shared name
 * is decoded once at most.
 */
final class BlockReader {
  private static final int FIRST_NAMES = 64;

  private final RowReader numbers;
  private final RowReader names;
  private final RowReader texts;

  // The shared names so far, by their places. A text is null until it is asked for.
  private int[] namesAt = new int[FIRST_NAMES];
  private @Nullable String[] nameTexts = new String[FIRST_NAMES];
  private int lastPlace;
  private int nextNameAt;

  private long number;
  private boolean hasUnreadTexts;
  private int bits;
  private long atMillis;
  private long position;
  private int attempt;
  private long distance;
  private long resultPlace;
  private int furtherLocks;

  // The places of its names.
  private int zone;
  private int queue;
  private int worker;
  private int by;
  private int tag;

  BlockReader(long block, RowReader numbers, RowReader names, RowReader texts) {
    this.number = block * Block.SLOTS - 1;
    this.numbers = numbers;
    this.names = names;
    this.texts = texts;
    this.nextNameAt = names.offset();
  }

  static BlockReader of(long block, RowReader encoded) {
    return new BlockReader(block, encoded.part(), encoded.part(), encoded);
  }

  /** Moves to the next event, and returns whether there is one. */
  boolean next() {
    if (!numbers.hasMore()) {
      return false;
    }
    if (hasUnreadTexts) {
      int optional =
          Integer.bitCount(bits & (Block.HAS_LOCK | Block.HAS_REASON | Block.HAS_RESULT));
      for (int left = optional + furtherLocks; left >= 0; left--) {
        texts.passText();
      }
    }
    number++;
    hasUnreadTexts = true;
    bits = numbers.upTo(Block.ALL_BITS);
    atMillis += numbers.signed();
    position += numbers.signed();
    attempt = numbers.unsignedInt();
    distance = numbers.unsigned();
    resultPlace = has(Block.HAS_LARGE_RESULT) ? numbers.unsigned() : 0;
    zone = readPlace();
    queue = readPlace();
    worker = has(Block.HAS_WORKER) ? readPlace() : 0;
    by = has(Block.IS_BY_OTHER) ? readPlace() : has(Block.IS_BY_WORKER) ? worker : 0;
    tag = has(Block.HAS_TAG) ? readPlace() : 0;
    furtherLocks = has(Block.HAS_LOCKS) ? numbers.unsignedInt() : 0;
    return true;
  }

  long number() {
    return number;
  }

  /** Returns the number of the task's event before this one, or 0. */
  long previous() {
    return distance == 0 ? 0 : number - distance;
  }

  long atMillis() {
    return atMillis;
  }

  long position() {
    return position;
  }

  String zone() {
    return nameAt(zone);
  }

  /** Returns the present event. It can be called once for each. */
  Event message(LargeResults largeResults) {
    hasUnreadTexts = false;
    String task = texts.text();
    Event.Builder event =
        Event.newBuilder()
            .setKind(RowReader.present(Event.Kind.forNumber(bits & Block.KIND)))
            .setAtMs(atMillis)
            .setPosition(position)
            .setZone(zone())
            .setQueue(nameAt(queue))
            .setTask(task)
            .setAttempt(attempt);
    if (worker != 0) {
      event.setWorker(nameAt(worker));
    }
    if (by != 0) {
      event.setBy(nameAt(by));
    }
    if (tag != 0) {
      event.setTag(nameAt(tag));
    }
    if (has(Block.HAS_LOCK)) {
      event.setLock(texts.text());
    }
    if (has(Block.HAS_LOCKS)) {
      event.addLocks(event.getLock());
      for (int left = furtherLocks; left > 0; left--) {
        event.addLocks(texts.text());
      }
    }
    if (has(Block.HAS_REASON)) {
      event.setReason(texts.text());
    }
    if (has(Block.HAS_RESULT)) {
      event.setResult(texts.bytes());
    } else if (resultPlace != 0) {
      event.setResult(largeResults.read(zone(), task, resultPlace));
    }
    return event.build();
  }

  private boolean has(int bit) {
    return (bits & bit) != 0;
  }

  private int readPlace() {
    int place = numbers.upTo(lastPlace);
    return place == Block.NEW_NAME ? passNewName() : place;
  }

  private int passNewName() {
    if (++lastPlace == namesAt.length) {
      namesAt = Arrays.copyOf(namesAt, 2 * lastPlace);
      nameTexts = Arrays.copyOf(nameTexts, 2 * lastPlace);
    }
    namesAt[lastPlace] = nextNameAt;
    names.seek(nextNameAt).passText();
    nextNameAt = names.offset();
    return lastPlace;
  }

  private String nameAt(int place) {
    String text = nameTexts[place];
    if (text == null) {
      text = nameTexts[place] = names.seek(namesAt[place]).text();
    }
    return text;
  }
}
