package io.viewq.state;

import io.viewq.group.Invariant;
import io.viewq.protocol.wire.Request;
import io.viewq.rows.RowReader;
import io.viewq.state.access.RevokedTokens;
import io.viewq.state.former.OldFormats;
import io.viewq.state.levels.LevelException;
import io.viewq.state.tasks.Hold;
import io.viewq.state.tasks.LogVersion;
import io.viewq.state.tasks.RequeuesDue;
import io.viewq.state.tasks.WallClock;
import io.viewq.state.zones.ZoneSet;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Reads one {@link LogMessage} after another, and leaves their buffers as they are. It keeps the
 * last one's array on the heap, so it should not outlive the entry.
 */
public final class LogReader {
  private static final LogVersion[] VERSIONS = LogVersion.values();
  private static final byte[] NOTHING = {};

  private final RowReader in = new RowReader(NOTHING);
  private final LoggedWrite write = new LoggedWrite(in);

  /** Whether it is from a level at which no replica can be of 0.4.0. */
  public static boolean isOfLevel3(ByteBuffer message) {
    return message.get(message.position()) >= LogVersion.V8.number;
  }

  /** Whether {@link #read} takes it. */
  public static boolean isInKnownFormat(ByteBuffer message) {
    return message.hasRemaining() && versionOf(message) != null;
  }

  /** Returns the share that an {@link Ordered.Zones} asks for. Others give null, and cheaply. */
  public static @Nullable ZoneSet zonesWantedBy(ByteBuffer message) {
    return message.remaining() > 1
            && message.get(message.position() + 1) == LogMessage.ZONES
            && isInKnownFormat(message)
            && new LogReader().read(message) instanceof Ordered.Zones zones
        ? zones.wanted()
        : null;
  }

  /**
   * A malformed message gives null, on every replica alike. One in another format must stop the
   * replica, since others may be able to read it. A write is valid until the next call.
   */
  public @Nullable Ordered read(ByteBuffer message) {
    LogVersion version = begin(message);
    try {
      int form = in.unsignedInt();
      long tag = in.unsigned();
      return isWrite(form)
          ? readHead(version, form, tag).readCommand()
          : readOtherThanWrite(version, form, tag);
    } catch (Invariant.Violation _) {
      return null;
    }
  }

  /** Returns a write whose command has not been read, or null for any other message. */
  public @Nullable LoggedWrite readHead(ByteBuffer message) {
    LogVersion version = begin(message);
    try {
      int form = in.unsignedInt();
      return isWrite(form) ? readHead(version, form, in.unsigned()) : null;
    } catch (Invariant.Violation _) {
      return null;
    }
  }

  private LoggedWrite readHead(LogVersion version, int form, long tag) {
    write.readHead(version, tag, form == LogMessage.PROBING_OPERATION);
    return write;
  }

  private static boolean isWrite(int form) {
    return form == LogMessage.OPERATION || form == LogMessage.PROBING_OPERATION;
  }

  private LogVersion begin(ByteBuffer message) {
    LogVersion version = versionOf(message);
    if (version == null) {
      throw unreadable(message);
    }
    int base = message.arrayOffset();
    in.moveTo(message.array(), base + message.position() + 1, base + message.limit());
    return version;
  }

  private static RuntimeException unreadable(ByteBuffer message) {
    return OldFormats.isOutdated(message)
        ? LevelException.beforeLevel2("a group's log has an entry")
        : new IllegalArgumentException(
            "a log message has format version %d, and this program reads only versions %d to %d"
                .formatted(
                    message.get(message.position()),
                    VERSIONS[0].number,
                    LogVersion.CURRENT.number));
  }

  private static @Nullable LogVersion versionOf(ByteBuffer message) {
    int number = message.get(message.position());
    for (LogVersion version : VERSIONS) {
      if (version.number == number) {
        return version;
      }
    }
    return OldFormats.isSameAtLevel2(message) ? LogVersion.V7 : null;
  }

  private @Nullable Ordered readOtherThanWrite(LogVersion version, int form, long tag) {
    return switch (form) {
      case LogMessage.REVOCATIONS ->
          new Ordered.Revocations(version, tag, in.signed(), RevokedTokens.read(in));
      case LogMessage.ZONES -> new Ordered.Zones(version, tag, in.unsigned(), ZoneSet.read(in));
      case LogMessage.TIMER ->
          new Ordered.Timer(
              version,
              tag,
              in.unsigned(),
              in.unsigned(),
              in.unsignedInt(),
              RequeuesDue.read(in),
              in.unsigned(),
              readWallOffset(in),
              /* mayPurge= */ !version.isAtLeast(LogVersion.V8) || in.flag());
      case LogMessage.LEVEL -> new Ordered.Level(version, tag, in.unsignedInt());
      case LogMessage.LEASE_NOTICE ->
          new Ordered.LeaseNotice(version, tag, in.text(), new Hold(in.text(), in.unsigned()));
      case LogMessage.ABOUT_SESSION -> {
        RequestTiming terms = readTerms(in);
        Request request = in.message(Request.parser());
        if (request.hasResume() && version.isAtLeast(LogVersion.V8)) {
          yield new Ordered.Resume(version, tag, request);
        }
        yield request.hasResolve() || request.hasOpenSession()
            ? new Ordered.AboutSession(
                version, tag, terms, LogMessage.requestUnder(version, request))
            : null;
      }
      default -> null;
    };
  }

  static RequestTiming readTerms(RowReader in) {
    return new RequestTiming(in.unsigned(), in.unsigned(), in.unsigned(), readWallOffset(in));
  }

  static long readWallOffset(RowReader in) {
    return in.flag() ? in.signed() : WallClock.NO_OFFSET;
  }
}
