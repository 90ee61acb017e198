package io.viewq.state.events;

import com.google.protobuf.ByteString;
import io.viewq.protocol.wire.Event;
import io.viewq.rows.Key;
import io.viewq.rows.Name;
import io.viewq.rows.RowReader;
import io.viewq.rows.RowWriter;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The stored form of consecutive events. An event's number is its block's times {@link #SLOTS},
 * plus its place there, so finding one takes no index.
 *
 * <p>A block has three columns, since like bytes compress better together: numbers, shared names,
 * and each event's own texts. Times and positions are steps from the event before. A shared name,
 * such as a zone's or a worker's, is spelled once and then referred to by its place. Each event
 * begins with its kind and a bit for each field that it has, so further fields need no new format.
 */
final class Block {
  static final int SLOTS = 256;

  /** Reading one event reads its whole block, so the event that reaches this size is the last. */
  private static final int FULL_BYTES = 16 << 10;

  private static final int KIND = 0xF;
  private static final int HAS_WORKER = 1 << 4;
  private static final int IS_BY_WORKER = 1 << 5;
  private static final int HAS_LOCK = 1 << 6;
  private static final int IS_BY_OTHER = 1 << 7;
  private static final int HAS_RESULT = 1 << 8;
  private static final int HAS_LARGE_RESULT = 1 << 9;
  private static final int HAS_REASON = 1 << 10;
  private static final int HAS_TAG = 1 << 11;
  private static final int ALL_BITS = (1 << 12) - 1;

  /** Stands for a shared name that the block has not had yet. */
  private static final int NEW_NAME = NamePlaces.NEW;

  private Block() {}

  /** Fills one block after another. */
  static final class Writer {
    private final RowWriter numbers = new RowWriter();
    private final RowWriter names = new RowWriter();
    private final RowWriter texts = new RowWriter();
    private final NamePlaces places = new NamePlaces();
    private long atMillis;
    private long position;

    void add(long number, StoredEvent change) {
      boolean isByWorker = change.by() != null && change.by().equals(change.worker());
      String other = isByWorker ? null : change.by();
      numbers
          .unsigned(
              change.kind().getNumber()
                  | (change.worker() != null ? HAS_WORKER : 0)
                  | (isByWorker ? IS_BY_WORKER : 0)
                  | (change.lock() != null ? HAS_LOCK : 0)
                  | (other != null ? IS_BY_OTHER : 0)
                  | (change.result() != null ? HAS_RESULT : 0)
                  | (change.resultPlace() != 0 ? HAS_LARGE_RESULT : 0)
                  | (change.reason() != null ? HAS_REASON : 0)
                  | (change.tag() != null ? HAS_TAG : 0))
          .signed(change.atMillis() - atMillis)
          .signed(change.position() - position)
          .unsigned(change.attempt())
          .unsigned(change.previous() == 0 ? 0 : number - change.previous());
      atMillis = change.atMillis();
      position = change.position();
      if (change.resultPlace() != 0) {
        numbers.unsigned(change.resultPlace());
      }
      addName(change.zone());
      addName(change.queue());
      addName(change.worker());
      addName(other);
      addName(change.tag());
      change.task().copySecondText(texts);
      if (change.lock() != null) {
        texts.text(change.lock());
      }
      if (change.reason() != null) {
        texts.text(change.reason());
      }
      if (change.result() != null) {
        texts.bytes(change.result());
      }
    }

    boolean isLarge() {
      return numbers.size() + names.size() + texts.size() >= FULL_BYTES;
    }

    /** Returns the block as it is so far. */
    byte[] encode() {
      RowWriter out =
          new RowWriter(
              RowWriter.sizeOf(numbers.size())
                  + numbers.size()
                  + RowWriter.sizeOf(names.size())
                  + names.size()
                  + texts.size());
      out.unsigned(numbers.size()).raw(numbers.array(), 0, numbers.size());
      out.unsigned(names.size()).raw(names.array(), 0, names.size());
      out.raw(texts.array(), 0, texts.size());
      return out.size() == out.array().length ? out.array() : out.finish();
    }

    /** Returns a reader that is valid until the next change. */
    Reader read(long block) {
      return new Reader(block, readerOf(numbers), readerOf(names), readerOf(texts));
    }

    void clear() {
      numbers.clear();
      names.clear();
      texts.clear();
      places.clear();
      atMillis = 0;
      position = 0;
    }

    private void addName(@Nullable String name) {
      if (name == null) {
        return;
      }
      int place = places.findOrAdd(name);
      numbers.unsigned(place);
      if (place == NEW_NAME) {
        names.text(name);
      }
    }

    private static RowReader readerOf(RowWriter column) {
      return new RowReader(column.array(), 0, column.size());
    }
  }

  /** Goes through a block's events. Passing over one makes no object. */
  static final class Reader {
    private final RowReader numbers;
    private final RowReader names;
    private final RowReader texts;
    private final List<String> known = new ArrayList<>();
    private long number;
    private boolean hasUnreadTexts;
    private int bits;
    private long atMillis;
    private long position;
    private int attempt;
    private long distance;
    private long resultPlace;
    private String zone = "";
    private String queue = "";
    private @Nullable String worker;
    private @Nullable String by;
    private @Nullable String tag;

    private Reader(long block, RowReader numbers, RowReader names, RowReader texts) {
      this.number = block * SLOTS - 1;
      this.numbers = numbers;
      this.names = names;
      this.texts = texts;
    }

    static Reader of(long block, RowReader encoded) {
      return new Reader(block, encoded.part(), encoded.part(), encoded);
    }

    /** Moves to the next event, and returns whether there is one. */
    boolean next() {
      if (!numbers.hasMore()) {
        return false;
      }
      if (hasUnreadTexts) {
        for (int left = Integer.bitCount(bits & (HAS_LOCK | HAS_REASON | HAS_RESULT));
            left >= 0;
            left--) {
          texts.skipText();
        }
      }
      number++;
      hasUnreadTexts = true;
      bits = numbers.upTo(ALL_BITS);
      atMillis += numbers.signed();
      position += numbers.signed();
      attempt = numbers.unsignedInt();
      distance = numbers.unsigned();
      resultPlace = has(HAS_LARGE_RESULT) ? numbers.unsigned() : 0;
      zone = readName();
      queue = readName();
      worker = has(HAS_WORKER) ? readName() : null;
      by = has(IS_BY_OTHER) ? readName() : has(IS_BY_WORKER) ? worker : null;
      tag = has(HAS_TAG) ? readName() : null;
      return true;
    }

    long number() {
      return number;
    }

    String zone() {
      return zone;
    }

    /** Returns the present event. It can be called once for each. */
    StoredEvent change() {
      hasUnreadTexts = false;
      Key task = Key.of(/* tag= */ 0, Name.EMPTY, texts);
      String lock = has(HAS_LOCK) ? texts.text() : null;
      String reason = has(HAS_REASON) ? texts.text() : null;
      ByteString result = has(HAS_RESULT) ? texts.bytes() : null;
      return new StoredEvent(
          RowReader.present(Event.Kind.forNumber(bits & KIND)),
          atMillis,
          position,
          distance == 0 ? 0 : number - distance,
          zone,
          queue,
          task,
          attempt,
          worker,
          by,
          lock,
          tag,
          reason,
          result,
          resultPlace);
    }

    private boolean has(int bit) {
      return (bits & bit) != 0;
    }

    private String readName() {
      int place = numbers.upTo(known.size());
      if (place == NEW_NAME) {
        known.add(names.text());
        return known.getLast();
      }
      return known.get(place - 1);
    }
  }
}
