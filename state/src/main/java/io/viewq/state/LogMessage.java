package io.viewq.state;

import io.viewq.protocol.wire.Bearer;
import io.viewq.protocol.wire.Request;
import io.viewq.rows.RowReader;
import io.viewq.rows.RowWriter;
import io.viewq.state.tasks.LogVersion;
import io.viewq.state.tasks.UnusedIdsHint;
import io.viewq.state.tasks.WallClock;
import io.viewq.state.validation.ValidRequest;
import java.nio.ByteBuffer;

/**
 * What dispatchers multicast. Its format is a byte for its {@link LogVersion}, a byte for its form,
 * the tag, and the fields of that kind of {@link Ordered}. A {@link LogReader} reads it.
 *
 * @param tag rises with each message of one process, which alone uses it, to find who is waiting
 */
public record LogMessage(
    Kind kind, long tag, RequestTiming terms, long fingerprint, ValidRequest request) {

  static final int OPERATION = 1;
  static final int PROBING_OPERATION = 2;
  static final int TIMER = 3;
  static final int ABOUT_SESSION = 4;
  static final int LEASE_NOTICE = 5;
  static final int REVOCATIONS = 6;
  static final int ZONES = 7;
  static final int LEVEL = 15;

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
      writeTerms(LogReader.readTerms(in).backdated(lostMillis), out);
    }
    return out.raw(message.array(), base + message.limit() - in.remaining(), in.remaining())
        .finish();
  }

  /**
   * Drops what replicas of 0.4.0 would not heed. That applies to reading too, since 0.4.0 logs the
   * fields of a relayed request that it does not know.
   */
  static Request requestUnder(LogVersion version, Request request) {
    if (version.isAtLeast(LogVersion.V8) || !request.hasBearer()) {
      return request;
    }
    Bearer.Builder bearer = request.getBearer().toBuilder().clearName().clearIssuedSecond();
    return request.toBuilder().setBearer(bearer).build();
  }

  private static RowWriter writeTerms(RequestTiming terms, RowWriter out) {
    out.unsigned(terms.askedMillis()).unsigned(terms.expiresMillis()).unsigned(terms.follows());
    return writeWallOffset(terms.wallOffsetMillis(), out);
  }

  private static RowWriter writeWallOffset(long millis, RowWriter out) {
    return millis == WallClock.NO_OFFSET ? out.flag(false) : out.flag(true).signed(millis);
  }
}
