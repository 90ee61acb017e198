package io.viewq.state.validation;

import static io.viewq.state.validation.InvalidRequestException.invalid;
import static io.viewq.state.validation.InvalidRequestException.tooLarge;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.GeneratedMessageLite;
import com.google.protobuf.UnknownFieldSetLite;
import com.google.protobuf.UnsafeByteOperations;
import io.viewq.protocol.Limits;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The rules for single fields. Each check returns the value that passed it. */
public final class Fields {
  /** Bounds free text: a reason, a session's key, a cursor. */
  static final int TEXT_BYTES = 4 << 10;

  /**
   * Some ids that the server makes up have a control character, so that no client can take them.
   */
  private static final Pattern RESERVED_ID =
      Pattern.compile("reply\\x01[0-9a-z]{1,13}|vq-[0-9a-z]{1,7}-[0-9a-z]{1,13}\\x01");

  // Protobuf Lite keeps the fields that it does not know, but only in a protected member.
  private static final VarHandle UNKNOWN_FIELDS = findUnknownFields();

  private static final int MOST_BYTES_PER_CHAR = 3;
  private static final char REPLACEMENT = 0xFFFD;

  private Fields() {}

  /** Refuses a {@code complete} for many tasks that also has the fields for a single one. */
  public static InvalidRequestException outsideTasks() {
    return invalid("With `tasks`, give `task`, `token` and `result` only inside its entries.");
  }

  /** Checks the name of a zone, queue, worker, new task or lock. */
  public static String name(String field, String name) throws InvalidRequestException {
    if (name.isEmpty()) {
      throw invalid("`" + field + "` is missing or empty. Give a name.");
    } else if (name.length() <= Limits.NAME_BYTES && isPrintableAscii(name)) {
      return name;
    } else if (!isWhole(name)) {
      throw halfOfPairIn(field);
    }
    sized(field, name, Limits.NAME_BYTES);
    for (int i = 0; i < name.length(); i++) {
      if (Character.isISOControl(name.charAt(i))) {
        throw invalid(
            "`%s` has the control character U+%04X, which no name may have. Remove it."
                .formatted(field, (int) name.charAt(i)));
      }
    }
    return name;
  }

  /** Checks an id that refers to a task, which a client or the server may have named. */
  public static String taskReference(String field, String id) throws InvalidRequestException {
    return id.indexOf('\1') >= 0 && RESERVED_ID.matcher(id).matches() ? id : name(field, id);
  }

  /** Half a surrogate pair would be encoded as "?", so that two names would become one. */
  public static boolean isWhole(String text) {
    for (int i = 0; i < text.length(); i++) {
      if (Character.isSurrogate(text.charAt(i))
          && Character.isBmpCodePoint(text.codePointAt(i++))) {
        return false;
      }
    }
    return true;
  }

  public static InvalidRequestException halfOfPairIn(String field) {
    return invalid("`" + field + "` has half of a surrogate pair. Send valid Unicode.");
  }

  /** Takes a text that was decoded from UTF-8, or is known to be {@linkplain #isWhole whole}. */
  static String text(String field, String text) throws InvalidRequestException {
    return text.length() <= TEXT_BYTES / MOST_BYTES_PER_CHAR
        ? text
        : sized(field, text, TEXT_BYTES);
  }

  static long range(String field, long value, long min, long max) throws InvalidRequestException {
    if (value < min || value > max) {
      throw invalid("`" + field + "` is " + value + ". Give one from " + min + " to " + max + ".");
    }
    return value;
  }

  public static int count(String field, int count, int max) throws InvalidRequestException {
    if (count < 1 || count > max) {
      throw invalid("`" + field + "` has " + count + " entries. Give from 1 to " + max + ".");
    }
    return count;
  }

  static void allKnown(GeneratedMessageLite<?, ?> message) throws InvalidRequestException {
    if (((UnknownFieldSetLite) UNKNOWN_FIELDS.get(message)).getSerializedSize() > 0) {
      throw unknownFieldIn(message.getClass().getSimpleName());
    }
  }

  /** Ignoring a newer client's field would apply something other than what it asked for. */
  static InvalidRequestException unknownFieldIn(String message) {
    return invalid(
        "The %s message has a field that this node does not know. Leave it out, or upgrade the node."
            .formatted(message));
  }

  /** The session's form is not checked: one that the group never issued counts as expired. */
  static void operationId(String session, long seq) throws InvalidRequestException {
    if (session.isEmpty() || session.length() > Limits.NAME_BYTES) {
      throw invalid("The operation ID has no valid session. Use the one that opening returned.");
    }
    text("session", session);
    if (seq < 1) {
      throw invalid("The operation ID's `seq` must be from 1 to 2^63 - 1. Count it up from 1.");
    }
  }

  /** Returns null unless the bytes are UTF-8. */
  static @Nullable String decode(byte[] bytes, int offset, int length) {
    String text = new String(bytes, offset, length, UTF_8);
    // The JDK puts that character in place of each fault, but a client may send it too.
    return text.indexOf(REPLACEMENT) < 0
            || UnsafeByteOperations.unsafeWrap(bytes, offset, length).isValidUtf8()
        ? text
        : null;
  }

  private static boolean isPrintableAscii(String text) {
    for (int i = 0; i < text.length(); i++) {
      if (text.charAt(i) < ' ' || text.charAt(i) > '~') {
        return false;
      }
    }
    return true;
  }

  private static String sized(String field, String text, int maxBytes)
      throws InvalidRequestException {
    int bytes = utf8Length(text);
    if (bytes > maxBytes) {
      throw tooLarge(
          "`" + field + "` takes " + bytes + " bytes of UTF-8. Shorten it to " + maxBytes + ".");
    }
    return text;
  }

  private static int utf8Length(String text) {
    int bytes = text.length();
    for (int i = 0; i < text.length(); i++) {
      char c = text.charAt(i);
      bytes += c < 0x80 ? 0 : c < 0x800 || Character.isSurrogate(c) ? 1 : 2;
    }
    return bytes;
  }

  private static VarHandle findUnknownFields() {
    try {
      return MethodHandles.privateLookupIn(GeneratedMessageLite.class, MethodHandles.lookup())
          .findVarHandle(GeneratedMessageLite.class, "unknownFields", UnknownFieldSetLite.class);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("This version of Protobuf keeps unknown fields elsewhere", e);
    }
  }
}
