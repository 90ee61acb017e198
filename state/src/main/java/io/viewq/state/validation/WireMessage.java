package io.viewq.state.validation;

import static io.viewq.state.validation.InvalidRequestException.invalid;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import io.viewq.protocol.Limits;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Says where in a frame each field of one protobuf message is, and makes no objects for them. It is
 * used again for message after message, so a nested one is good only until its parent opens
 * another.
 *
 * <p>Fields may come in any order. Whatever else no encoder writes, such as a field that comes
 * twice, is {@linkplain #irregular irregular}, and protobuf must first say what it means.
 */
final class WireMessage {
  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  /** No valid list is longer. Of a longer one only the length is kept, for its refusal. */
  private static final int MOST_ENTRIES = Limits.TASKS_PER_REQUEST;

  private static final int LAST_SHIFT = 63;
  private static final byte[] NO_FRAME = {};

  /** By field: its number, or its offset and length in the two halves. */
  private final long[] values = new long[Long.SIZE];

  private long[] entries = new long[1];
  private int entryCount;
  private long present;
  private boolean hasUnknown;
  private WireSchema schema = WireSchema.REQUEST;
  private byte[] frame = NO_FRAME;
  private int start;
  private int end;
  private int at;
  private @Nullable WireMessage nested;

  /** No client is told this, since {@link WriteCheck} then has protobuf rewrite the frame. */
  static InvalidRequestException irregular() {
    return invalid("The request is not encoded as protobuf would encode it.");
  }

  WireMessage open(byte[] bytes, WireSchema type) throws InvalidRequestException {
    return open(bytes, bytes.length, type);
  }

  /** Lets go of the frame, which may be large. */
  void close() {
    for (WireMessage each = this; each != null; each = each.nested) {
      each.frame = NO_FRAME;
    }
  }

  void requireAllKnown() throws InvalidRequestException {
    if (hasUnknown) {
      throw Fields.unknownFieldIn(schema.name());
    }
  }

  /** If so, the fields after the first unknown one look absent. Protobuf writes those last. */
  boolean hasUnknown() {
    return hasUnknown;
  }

  /** Returns the set of the numbers of the fields that it has. */
  long fields() {
    return present;
  }

  boolean has(int field) {
    return (present >>> field & 1) != 0;
  }

  long int64(int field) {
    return has(field) ? values[field] : 0;
  }

  int int32(int field) {
    return (int) int64(field);
  }

  long sint64(int field) {
    return CodedInputStream.decodeZigZag64(int64(field));
  }

  boolean bool(int field) {
    return int64(field) != 0;
  }

  String text(int field) throws InvalidRequestException {
    return textAt(int64(field));
  }

  byte[] frame() {
    return frame;
  }

  /** Returns where in the frame the bytes of a length-delimited field begin. */
  int offset(int field) {
    return offsetOf(int64(field));
  }

  int length(int field) {
    return lengthOf(int64(field));
  }

  /** Returns where in the frame its own fields begin. */
  int offset() {
    return start;
  }

  int length() {
    return end - start;
  }

  /** An absent message has no fields. */
  WireMessage message(int field, WireSchema type) throws InvalidRequestException {
    return nested().open(frame, int64(field), type);
  }

  /** Returns the length of its repeated field. */
  int entryCount() {
    return entryCount;
  }

  int entryOffset(int index) {
    return offsetOf(entries[index]);
  }

  int entryLength(int index) {
    return lengthOf(entries[index]);
  }

  String textEntry(int index) throws InvalidRequestException {
    return textAt(entries[index]);
  }

  WireMessage messageEntry(int index, WireSchema type) throws InvalidRequestException {
    return nested().open(frame, entries[index], type);
  }

  /**
   * Returns the entries of one of the schema's {@link WireSchema#lists}, or refuses more than that
   * many. The message may have no unknown field.
   */
  List<String> texts(String label, int field, int most) throws InvalidRequestException {
    List<String> texts = new ArrayList<>();
    int count = 0;
    for (at = start; at < end; ) {
      int tag = (int) varint(end);
      long span = value(WireFormat.getTagWireType(tag));
      if (WireFormat.getTagFieldNumber(tag) == field && count++ < most) {
        texts.add(textAt(span));
      }
    }
    Fields.count(label, count, most);
    return texts;
  }

  /** Returns how many numbers a packed field has. */
  int packedCount(int field) throws InvalidRequestException {
    int count = 0;
    int stop = offset(field) + length(field);
    for (at = offset(field); at < stop; count++) {
      var _ = varint(stop);
    }
    return count;
  }

  int[] packed(int field) throws InvalidRequestException {
    int[] numbers = new int[packedCount(field)];
    at = offset(field);
    for (int i = 0; i < numbers.length; i++) {
      numbers[i] = (int) varint(end);
    }
    return numbers;
  }

  private WireMessage open(byte[] bytes, long span, WireSchema type)
      throws InvalidRequestException {
    frame = bytes;
    schema = type;
    start = offsetOf(span);
    end = start + lengthOf(span);
    present = 0;
    entryCount = 0;
    hasUnknown = false;
    for (at = start; at < end && !hasUnknown; ) {
      long tag = varint(end);
      int field = WireFormat.getTagFieldNumber((int) tag);
      int wireType = WireFormat.getTagWireType((int) tag);
      if (tag >>> 3 >= Long.SIZE || !type.has(field, wireType)) {
        hasUnknown = true;
      } else if (field == type.repeated()) {
        addEntry(value(wireType));
      } else if (has(field) && (type.lists() >>> field & 1) == 0) {
        throw irregular();
      } else {
        values[field] = value(wireType);
        present |= 1L << field;
      }
    }
    return this;
  }

  private long value(int wireType) throws InvalidRequestException {
    if (wireType == WireFormat.WIRETYPE_FIXED64) {
      return (long) WORDS.get(frame, skip(Long.BYTES));
    }
    long number = varint(end);
    return wireType == WireFormat.WIRETYPE_VARINT
        ? number
        : (long) skip(number) << Integer.SIZE | number;
  }

  private int skip(long length) throws InvalidRequestException {
    if (length < 0 || length > end - at) {
      throw irregular();
    }
    int from = at;
    at += (int) length;
    return from;
  }

  /** Parsers differ on a number with more bytes than it needs, so that is irregular too. */
  private long varint(int stop) throws InvalidRequestException {
    long number = 0;
    for (int shift = 0; shift <= LAST_SHIFT && at < stop; shift += 7) {
      byte next = frame[at++];
      number |= (next & 0x7FL) << shift;
      if (next >= 0) {
        if ((next == 0 && shift > 0) || (next > 1 && shift == LAST_SHIFT)) {
          break;
        }
        return number;
      }
    }
    throw irregular();
  }

  private void addEntry(long span) {
    if (entryCount < MOST_ENTRIES) {
      if (entryCount == entries.length) {
        entries = Arrays.copyOf(entries, 2 * entryCount);
      }
      entries[entryCount] = span;
    }
    entryCount++;
  }

  private String textAt(long span) throws InvalidRequestException {
    String text = Fields.decode(frame, offsetOf(span), lengthOf(span));
    if (text == null) {
      throw irregular();
    }
    return text;
  }

  private WireMessage nested() {
    if (nested == null) {
      nested = new WireMessage();
    }
    return nested;
  }

  private static int offsetOf(long span) {
    return (int) (span >>> Integer.SIZE);
  }

  private static int lengthOf(long span) {
    return (int) span;
  }
}
