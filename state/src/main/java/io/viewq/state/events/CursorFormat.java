package io.viewq.state.events;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.InvalidProtocolBufferException;
import io.viewq.group.Invariant;
import io.viewq.protocol.wire.ReadEvents;
import java.util.Base64;
import java.util.HexFormat;
import java.util.zip.CRC32;
import org.jspecify.annotations.Nullable;

/**
 * The text of an {@link EventCursor}, with about ten characters for each group. A checksum covers
 * them and the feed's {@link Scope}, since a cursor that was cut, mistyped or taken from another
 * feed would silently skip events.
 */
public enum CursorFormat {
  /** That of releases 0.3.0 and 0.4.0. It is written while a node may run the latter. */
  FORMER("e1"),
  PROTOBUF("e2");

  /** From this level on, all nodes read {@link #PROTOBUF}. */
  public static final int PROTOBUF_LEVEL = 3;

  private static final int CHECKSUM_CHARS = 8;

  /** Enough for the most groups that a cluster can have, each with a history of its own. */
  private static final int MOST_CHARS = 160 << 10;

  /** A cursor leaves earlier eras out if they would make it too long for a URL. */
  private static final int MOST_CHARS_WITH_EARLIER = 6_000;

  /** Names the format, and keeps a cursor from beginning with a dash, like an option. */
  private final String prefix;

  CursorFormat(String prefix) {
    this.prefix = prefix;
  }

  /** Returns the one in which to answer. */
  public static CursorFormat of(ReadEvents read) {
    return read.getProtobufCursors() ? PROTOBUF : FORMER;
  }

  public String format(Scope scope, EventCursor cursor) {
    int earlier = earlierErasIn(cursor);
    String body = encode(cursor, earlier);
    while (earlier > 0 && body.length() > MOST_CHARS_WITH_EARLIER) {
      body = encode(cursor, --earlier);
    }
    return prefix + body + checksum(scope, body);
  }

  /** Returns null unless the text is a cursor of that scope, in any format. */
  public static @Nullable EventCursor parse(Scope scope, String text) {
    CursorFormat format = text.startsWith(FORMER.prefix) ? FORMER : PROTOBUF;
    int bodyStart = format.prefix.length();
    int bodyEnd = text.length() - CHECKSUM_CHARS;
    if (!text.startsWith(format.prefix) || bodyEnd <= bodyStart || text.length() > MOST_CHARS) {
      return null;
    }
    String body = text.substring(bodyStart, bodyEnd);
    if (!text.endsWith(checksum(scope, body))) {
      return null;
    }
    try {
      byte[] bytes = Base64.getUrlDecoder().decode(body);
      return format == FORMER ? FormerCursors.decode(scope, bytes) : ProtobufCursors.decode(bytes);
    } catch (IllegalArgumentException | InvalidProtocolBufferException | Invariant.Violation _) {
      return null;
    }
  }

  /** Returns null unless the text is the cursor of a read of one group, in that scope. */
  public static EventCursor.@Nullable InGroup parseOne(Scope scope, String text) {
    return parse(scope, text) instanceof EventCursor.InGroup cursor ? cursor : null;
  }

  private String encode(EventCursor cursor, int mostEarlier) {
    byte[] bytes =
        this == FORMER
            ? FormerCursors.encode(cursor, mostEarlier)
            : ProtobufCursors.encode(cursor, mostEarlier);
    return Base64.getUrlEncoder().withoutPadding().encodeToString(bytes);
  }

  private static int earlierErasIn(EventCursor cursor) {
    return switch (cursor) {
      case EventCursor.InGroup one -> one.place().earlierEras();
      case EventCursor.InGroups many ->
          many.places().values().stream().mapToInt(it -> it.place().earlierEras()).max().orElse(0);
    };
  }

  static String checksum(Scope scope, String body) {
    CRC32 crc = new CRC32();
    crc.update(scope.isPrefix() ? 1 : 0);
    crc.update((scope.name() + "\n" + body).getBytes(UTF_8));
    return HexFormat.of().toHexDigits((int) crc.getValue());
  }
}
