package io.viewq.state.events;

import com.google.protobuf.ByteString;
import io.viewq.protocol.EncodedEvents;
import io.viewq.protocol.WireWriter;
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
  private static final int USUAL_EVENT_BYTES = 128;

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

  /**
   * Returns the present event as an encoded {@link Event}. It can be called once for each.
   *
   * @param out is for scratch
   */
  ByteString encode(LargeResults largeResults, WireWriter out) {
    hasUnreadTexts = false;
    int taskAt = texts.offset();
    copyName(zone, Event.ZONE_FIELD_NUMBER, out.clear());
    copyText(texts, Event.TASK_FIELD_NUMBER, out);
    copyName(queue, Event.QUEUE_FIELD_NUMBER, out);
    out.number(
            Event.KIND_FIELD_NUMBER,
            RowReader.present(Event.Kind.forNumber(bits & Block.KIND)).getNumber())
        .numberUnlessZero(Event.AT_MS_FIELD_NUMBER, atMillis)
        .numberUnlessZero(Event.POSITION_FIELD_NUMBER, position)
        .numberUnlessZero(Event.ATTEMPT_FIELD_NUMBER, attempt);
    copyName(worker, Event.WORKER_FIELD_NUMBER, out);
    copyName(by, Event.BY_FIELD_NUMBER, out);
    copyName(tag, Event.TAG_FIELD_NUMBER, out);
    int lockAt = texts.offset();
    if (has(Block.HAS_LOCK)) {
      copyText(texts, Event.LOCK_FIELD_NUMBER, out);
    }
    if (has(Block.HAS_LOCKS)) {
      texts.seek(lockAt);
      for (int left = furtherLocks; left >= 0; left--) {
        copyText(texts, Event.LOCKS_FIELD_NUMBER, out);
      }
    }
    if (has(Block.HAS_REASON)) {
      copyText(texts, Event.REASON_FIELD_NUMBER, out);
    }
    if (has(Block.HAS_RESULT)) {
      copyText(texts, Event.RESULT_FIELD_NUMBER, out);
    } else if (resultPlace != 0) {
      String task = new RowReader(texts.array(), taskAt, texts.offset()).text();
      byte[] result = largeResults.read(zone(), task, resultPlace).toByteArray();
      out.bytes(Event.RESULT_FIELD_NUMBER, result, 0, result.length);
    }
    return ByteString.copyFrom(out.array(), 0, out.size());
  }

  /** The same as an object. */
  Event message(LargeResults largeResults) {
    return EncodedEvents.decoded(encode(largeResults, new WireWriter(USUAL_EVENT_BYTES)));
  }

  /** Writes nothing for the place 0, which stands for none. */
  private void copyName(int place, int field, WireWriter out) {
    if (place != 0) {
      copyText(names.seek(namesAt[place]), field, out);
    }
  }

  private static void copyText(RowReader column, int field, WireWriter out) {
    int length = column.passText();
    out.bytes(field, column.array(), column.offset() - length, length);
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
