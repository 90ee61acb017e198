package io.viewq.state.events;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.viewq.group.Invariant;
import io.viewq.rows.RowReader;
import io.viewq.rows.RowWriter;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.zip.CRC32;
import org.jspecify.annotations.Nullable;

/**
 * The text of a feed's cursor: a {@link Place} in each group that the feed reads, in about ten
 * characters each. A checksum covers them and the feed's {@link Scope}, since a cursor that was
 * cut, mistyped or taken from another feed would silently skip events.
 */
public final class EventCursor {
  /** As {@code after}, it begins at the present. */
  public static final String NOW = "now";

  /** Names the format, and keeps a cursor from beginning with a dash, like an option. */
  private static final String PREFIX = "e1";

  private static final int CHECKSUM_CHARS = 8;
  private static final int ANY_GROUP = -1;

  /** Enough for the most groups that a cluster can have, each with a history of its own. */
  private static final int MOST_CHARS = 160 << 10;

  /** A cursor leaves earlier stretches out if they would make it too long for a URL. */
  private static final int MOST_CHARS_WITH_EARLIER = 6_000;

  private EventCursor() {}

  /** Returns the cursor of a read of one group. It names none, so it outlasts a zone's move. */
  public static String format(Scope scope, Place place) {
    return format(scope, 0, place);
  }

  /**
   * The same, from a group whose site has a name of that length. A zone without state passes to a
   * new site, whose events have numbers of their own. Each such site has a longer name than the
   * last, so the length tells whose numbers a cursor has.
   */
  public static String format(Scope scope, int siteLength, Place place) {
    return format(scope, new TreeMap<>(Map.of(ANY_GROUP + siteLength, place)));
  }

  /** Takes places by the numbers of their groups. */
  public static String format(Scope scope, SortedMap<Integer, Place> places) {
    int earlier =
        places.values().stream()
            .mapToInt(it -> it.withEarlier(Place.MOST_BEFORE).size() - 1)
            .max()
            .orElse(0);
    String body = encode(places, earlier);
    while (earlier > 0 && body.length() > MOST_CHARS_WITH_EARLIER) {
      body = encode(places, --earlier);
    }
    return PREFIX + body + checksum(scope, body);
  }

  /**
   * Earlier stretches repeat their group. Release 0.3.0 reads only the last place of each. Most
   * groups' first stretches have one mark, so such a stretch is written only where that changes.
   * {@link Place#ORIGIN} in its stead says that stretches are left out.
   */
  private static String encode(SortedMap<Integer, Place> places, int mostEarlier) {
    RowWriter out = new RowWriter();
    int group = ANY_GROUP;
    long mark = 0;
    long firstMark = 0;
    for (Map.Entry<Integer, Place> entry : places.entrySet()) {
      List<Place> written = new ArrayList<>(entry.getValue().withEarlier(mostEarlier));
      if (entry.getValue().start() > EventLog.FIRST) {
        Place first =
            written.getFirst().start() == EventLog.FIRST ? written.removeFirst() : Place.ORIGIN;
        if (first.mark() != firstMark) {
          written.addFirst(first);
          firstMark = first.mark();
        }
      }
      for (Place place : written) {
        out.unsigned((long) entry.getKey() - group).signed(place.mark() - mark);
        out.signed(place.start() - EventLog.FIRST).unsigned(place.next() - place.start());
        group = entry.getKey();
        mark = place.mark();
      }
    }
    return Base64.getUrlEncoder().withoutPadding().encodeToString(out.finish());
  }

  /** Returns null unless it is the cursor of a read of one group, in that scope. */
  public static @Nullable Place parseOne(Scope scope, String cursor) {
    return parseOne(scope, 0, cursor);
  }

  /** The same, for a group whose site has a name of that length. */
  static @Nullable Place parseOne(Scope scope, int siteLength, String cursor) {
    SortedMap<Integer, Place> places = parse(scope, cursor);
    if (places == null || places.size() != 1) {
      return null;
    }
    int given = places.firstKey() - ANY_GROUP;
    if (given == siteLength) {
      return places.firstEntry().getValue();
    }
    return scope.isPrefix() ? null : given < siteLength ? Place.ORIGIN : Place.OF_LOST_GROUP;
  }

  /** Returns the length with which a zone's cursor was made, unless the text is no such cursor. */
  public static OptionalInt siteLengthOf(Scope scope, String cursor) {
    SortedMap<Integer, Place> places = parse(scope, cursor);
    return places == null || places.size() != 1
        ? OptionalInt.empty()
        : OptionalInt.of(places.firstKey() - ANY_GROUP);
  }

  /** Returns null unless {@link #format} made the cursor, for that scope. */
  public static @Nullable SortedMap<Integer, Place> parse(Scope scope, String cursor) {
    int bodyEnd = cursor.length() - CHECKSUM_CHARS;
    if (!cursor.startsWith(PREFIX) || bodyEnd <= PREFIX.length() || cursor.length() > MOST_CHARS) {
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

  private static @Nullable SortedMap<Integer, Place> read(RowReader in) {
    SortedMap<Integer, Place> places = new TreeMap<>();
    int group = ANY_GROUP;
    long firstMark = 0;
    for (long mark = 0; in.hasMore(); ) {
      group += in.upTo(Character.MAX_VALUE);
      mark += in.signed();
      long start = EventLog.FIRST + in.signed();
      Place before = places.get(group);
      if (start > EventLog.FIRST && (before == null || before.start() == EventLog.FIRST)) {
        firstMark = before == null ? firstMark : before.mark();
        before = firstMark == 0 ? null : new Place(firstMark, EventLog.FIRST, start);
      }
      Place place = new Place(mark, start, start + in.unsigned(), before);
      if (place.withEarlier(Place.MOST_BEFORE).getFirst().before() != null) {
        return null;
      }
      if (!place.equals(Place.OLDEST) && (start < EventLog.FIRST || place.next() < start)) {
        return null;
      }
      places.put(group, place);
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
