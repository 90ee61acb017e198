package io.viewq.state;

import io.viewq.group.Invariant;
import io.viewq.protocol.wire.Bearer;
import io.viewq.protocol.wire.Request;
import io.viewq.rows.RowReader;
import io.viewq.rows.RowWriter;
import io.viewq.state.access.RevokedTokens;
import io.viewq.state.former.OldFormats;
import io.viewq.state.levels.LevelException;
import io.viewq.state.tasks.Instruction.Hold;
import io.viewq.state.tasks.Instructions;
import io.viewq.state.tasks.LogVersion;
import io.viewq.state.tasks.RequeuesDue;
import io.viewq.state.tasks.UnusedIdsHint;
import io.viewq.state.tasks.WallClock;
import io.viewq.state.validation.ValidRequest;
import io.viewq.state.zones.ZoneSet;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What dispatchers multicast. Its format is a byte for its {@link LogVersion}, a byte for its form,
 * the tag, and the fields of that kind of {@link Ordered}.
 *
 * @param tag rises with each message of one process, which alone uses it, to find who is waiting
 */
public record LogMessage(
    Kind kind, long tag, RequestTiming terms, long fingerprint, ValidRequest request) {
  private static final List<LogVersion> VERSIONS = List.of(LogVersion.values());

  private static final int OPERATION = 1;
  private static final int PROBING_OPERATION = 2;
  private static final int TIMER = 3;
  private static final int ABOUT_SESSION = 4;
  private static final int LEASE_NOTICE = 5;
  private static final int REVOCATIONS = 6;
  private static final int ZONES = 7;
  private static final int LEVEL = 15;

  public enum Kind {
    /** A write, a {@code resolve} or the opening of a session. */
    REQUEST,
    /** A claim that has time left to wait: if it finds no task, it stays undecided. */
    PROBE
  }

  /** Takes a request that is known to be valid. A write is checked again, which is slow. */
  public LogMessage(Kind kind, long tag, RequestTiming terms, long fingerprint, Request request) {
    this(kind, tag, terms, fingerprint, ValidRequest.ofNode(request));
  }

  public static byte[] encode(Ordered.Timer timer) {
    RowWriter out =
        begin(TIMER, timer)
            .unsigned(timer.leasesDueByMillis())
            .unsigned(timer.graceEndMillis())
            .unsigned(timer.mostRequeues());
    timer.requeuesDue().write(out).unsigned(timer.firstKeptEvent());
    writeWallOffset(timer.wallOffsetMillis(), out);
    return (timer.version().isAtLeast(LogVersion.V8) ? out.flag(timer.mayPurge()) : out).finish();
  }

  public static byte[] encode(Ordered.Revocations message) {
    RowWriter out = begin(REVOCATIONS, message).signed(message.completesEra());
    return message.change().write(out).finish();
  }

  public static byte[] encode(Ordered.Zones message) {
    return message.wanted().write(begin(ZONES, message).unsigned(message.confirmsEra())).finish();
  }

  public static byte[] encode(Ordered.Level message) {
    return begin(LEVEL, message).unsigned(message.level()).finish();
  }

  public static byte[] encode(Ordered.LeaseNotice notice) {
    RowWriter out = begin(LEASE_NOTICE, notice).text(notice.zone());
    return out.text(notice.hold().task()).unsigned(notice.hold().token()).finish();
  }

  private static RowWriter begin(int form, Ordered message) {
    return new RowWriter()
        .unsigned(message.version().number)
        .unsigned(form)
        .unsigned(message.tag());
  }

  /** Encodes it without the sender's word on whether its ids are free. */
  public byte[] encode() {
    return encode(LogVersion.CURRENT, UnusedIdsHint.UNKNOWN, new RowWriter());
  }

  /** Takes what {@link StateMachine#checkNovelty} said, and a writer to use and leave empty. */
  public byte[] encode(LogVersion version, UnusedIdsHint unusedIds, RowWriter out) {
    out.unsigned(version.number);
    if (request.isWrite()) {
      out.unsigned(kind == Kind.PROBE ? PROBING_OPERATION : OPERATION).unsigned(tag);
      request.writeForLog(writeTerms(terms, out).fixed(fingerprint), version, unusedIds);
    } else {
      writeTerms(terms, out.unsigned(ABOUT_SESSION).unsigned(tag))
          .bytes(requestUnder(version, request.request()).toByteString());
    }
    return out.finish();
  }

  /**
   * Returns one of this program's messages with its terms {@linkplain RequestTiming#backdated
   * backdated}.
   */
  public static byte[] backdate(ByteBuffer message, long lostMillis) {
    int base = message.arrayOffset();
    RowReader in =
        new RowReader(message.array(), base + message.position(), base + message.limit());
    RowWriter out = new RowWriter(message.remaining()).unsigned(in.unsigned());
    int form = in.unsignedInt();
    out.unsigned(form).unsigned(in.unsigned());
    if (form == OPERATION || form == PROBING_OPERATION || form == ABOUT_SESSION) {
      writeTerms(readTerms(in).backdated(lostMillis), out);
    }
    return out.raw(message.array(), base + message.limit() - in.remaining(), in.remaining())
        .finish();
  }

  /** Whether {@link #decode} reads it. */
  public static boolean isInKnownFormat(ByteBuffer message) {
    return message.hasRemaining() && versionOf(message) != null;
  }

  /**
   * Reads a message, and leaves the buffer as it is. A malformed one gives null, on every replica
   * alike. One in another format must stop the replica, since others may be able to read it.
   */
  public static @Nullable Ordered decode(ByteBuffer message) {
    LogVersion version = versionOf(message);
    if (version == null && OldFormats.isOutdated(message)) {
      throw LevelException.beforeLevel2("a group's log has an entry");
    } else if (version == null) {
      throw new IllegalArgumentException(
          "a log message has format version %d, and this program reads only versions %d to %d"
              .formatted(
                  message.get(message.position()),
                  VERSIONS.getFirst().number,
                  LogVersion.CURRENT.number));
    }
    int base = message.arrayOffset();
    try {
      return read(
          version,
          new RowReader(message.array(), base + message.position() + 1, base + message.limit()));
    } catch (Invariant.Violation _) {
      return null;
    }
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

  private static @Nullable Ordered read(LogVersion version, RowReader in) {
    int form = in.unsignedInt();
    long tag = in.unsigned();
    return switch (form) {
      case OPERATION, PROBING_OPERATION ->
          new Ordered.Operation(
              version,
              tag,
              readTerms(in),
              form == PROBING_OPERATION,
              in.fixed(),
              in.text(),
              in.text(),
              in.text(),
              in.unsigned(),
              in.unsigned(),
              in.flag(),
              in.flag() ? readBearer(version, in) : null,
              Instructions.read(in));
      case REVOCATIONS ->
          new Ordered.Revocations(version, tag, in.signed(), RevokedTokens.read(in));
      case ZONES -> new Ordered.Zones(version, tag, in.unsigned(), ZoneSet.read(in));
      case TIMER ->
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
      case LEVEL -> new Ordered.Level(version, tag, in.unsignedInt());
      case LEASE_NOTICE ->
          new Ordered.LeaseNotice(version, tag, in.text(), new Hold(in.text(), in.unsigned()));
      case ABOUT_SESSION -> {
        RequestTiming terms = readTerms(in);
        Request request = in.message(Request.parser());
        if (request.hasResume() && version.isAtLeast(LogVersion.V8)) {
          yield new Ordered.Resume(version, tag, request);
        }
        yield request.hasResolve() || request.hasOpenSession()
            ? new Ordered.AboutSession(version, tag, terms, requestUnder(version, request))
            : null;
      }
      default -> null;
    };
  }

  /**
   * Drops what replicas of 0.4.0 would not heed. That applies to reading too, since 0.4.0 logs the
   * fields of a relayed request that it does not know.
   */
  private static Request requestUnder(LogVersion version, Request request) {
    if (version.isAtLeast(LogVersion.V8) || !request.hasBearer()) {
      return request;
    }
    Bearer.Builder bearer = request.getBearer().toBuilder().clearName().clearIssuedSecond();
    return request.toBuilder().setBearer(bearer).build();
  }

  private static Bearer readBearer(LogVersion version, RowReader in) {
    return Bearer.newBuilder()
        .setToken(in.fixed())
        .setScope(in.fixed())
        .setName(version.isAtLeast(LogVersion.V8) ? in.fixed() : 0)
        .setIssuedSecond(version.isAtLeast(LogVersion.V8) ? in.unsigned() : 0)
        .build();
  }

  private static RowWriter writeTerms(RequestTiming terms, RowWriter out) {
    out.unsigned(terms.askedMillis()).unsigned(terms.expiresMillis()).unsigned(terms.follows());
    return writeWallOffset(terms.wallOffsetMillis(), out);
  }

  private static RequestTiming readTerms(RowReader in) {
    return new RequestTiming(in.unsigned(), in.unsigned(), in.unsigned(), readWallOffset(in));
  }

  private static RowWriter writeWallOffset(long millis, RowWriter out) {
    return millis == WallClock.NO_OFFSET ? out.flag(false) : out.flag(true).signed(millis);
  }

  private static long readWallOffset(RowReader in) {
    return in.flag() ? in.signed() : WallClock.NO_OFFSET;
  }
}
