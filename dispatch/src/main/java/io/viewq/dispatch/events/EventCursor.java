package io.viewq.dispatch.events;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.viewq.dispatch.store.RowReader;
import io.viewq.dispatch.store.RowWriter;
import io.viewq.group.Invariant;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.zip.CRC32;
import org.jspecify.annotations.Nullable;

/**
 * The text of a feed's cursor: a {@link Place} in each group that the feed reads, in about six
 * bytes each. A checksum covers them and the feed's {@link Scope}, since a cursor that was cut,
 * mistyped or taken from another feed would silently skip events.
 */
public final class EventCursor {
  /** As {@code after}, it begins at the present. */
  public static final String NOW = "now";

  /** Names the format, and keeps a cursor from beginning with a dash, like an option. */
  private static final String PREFIX = "e1";

  private static final int CHECKSUM_CHARS = 8;

  private EventCursor() {}

  public static String format(Scope scope, List<Place> places) {
    RowWriter out = new RowWriter();
    long mark = 0;
    for (Place place : places) {
      out.signed(place.mark() - mark)
          .unsigned(place.start())
          .unsigned(place.next() - place.start());
      mark = place.mark();
    }
    String body = Base64.getUrlEncoder().withoutPadding().encodeToString(out.finish());
    return PREFIX + body + checksum(scope, body);
  }

  /** Returns null unless {@link #format} made the cursor, for that scope. */
  public static @Nullable List<Place> parse(Scope scope, String cursor) {
    int bodyEnd = cursor.length() - CHECKSUM_CHARS;
    if (!cursor.startsWith(PREFIX) || bodyEnd <= PREFIX.length()) {
      return null;
    }
    String body = cursor.substring(PREFIX.length(), bodyEnd);
    try {
      return cursor.endsWith(checksum(scope, body))
          ? read(new RowReader(Base64.getUrlDecoder().decode(body)))
          : null;
    } catch (IllegalArgumentException | Invariant.Violation _) {
      return null;
    }
  }

  private static @Nullable List<Place> read(RowReader in) {
    List<Place> places = new ArrayList<>();
    for (long mark = 0; in.hasMore(); ) {
      mark += in.signed();
      long start = in.unsigned();
      Place place = new Place(mark, start, start + in.unsigned());
      if (!place.equals(Place.OLDEST) && (start < EventLog.FIRST || place.next() < start)) {
        return null;
      }
      places.add(place);
    }
    return places;
  }

  private static String checksum(Scope scope, String body) {
    CRC32 crc = new CRC32();
    crc.update(scope.isPrefix() ? 1 : 0);
    crc.update((scope.name() + "\n" + body).getBytes(UTF_8));
    return HexFormat.of().toHexDigits((int) crc.getValue());
  }
}
