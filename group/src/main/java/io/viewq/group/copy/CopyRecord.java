package io.viewq.group.copy;

import io.viewq.group.Clock;
import io.viewq.group.Decoder;
import io.viewq.group.Encoder;
import io.viewq.group.Journal;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * The state record of a copy's journal. No replica can read it, so a copy is never taken for a disk
 * that has voted. Its times are wall-clock times, which say nothing after a restart without the
 * {@code anchor}, since that clock may have stopped or jumped.
 *
 * @param completeAtMillis see {@link Copy#completeAtMillis}
 * @param isFaulty see {@link Copy#isFaulty}
 * @param anchor release 0.5.0 cannot read a record that has one
 */
record CopyRecord(
    long begunAtMillis,
    OptionalLong completeAtMillis,
    boolean isFaulty,
    Optional<Fenced> fenced,
    Optional<Anchor> anchor) {
  /** It stands where a replica's record has its version, which is never 0. */
  private static final int TAG = 0;

  private static final int PLAIN_VERSION = 1;
  private static final int ANCHORED_VERSION = 2;

  /** The record's times are so far ahead of the machine's uptime in that boot. */
  record Anchor(long boot, long leadMillis) {}

  static Optional<CopyRecord> of(Journal journal) {
    return journal.recoveredState().filter(bytes -> bytes[0] == TAG).map(CopyRecord::decode);
  }

  /** Returns how long before that uptime one of its times was, at most. */
  long ageOf(long millis, Optional<Clock.Uptime> now) {
    return anchor
        .flatMap(
            then ->
                now.filter(it -> it.boot() == then.boot())
                    .map(it -> it.millis() + Clock.Uptime.STEP_MILLIS + then.leadMillis() - millis))
        .orElse(Copy.UNKNOWN_LAG_MILLIS);
  }

  private static CopyRecord decode(byte[] bytes) {
    boolean isAnchored = bytes.length > 1 && bytes[1] == ANCHORED_VERSION;
    Decoder in =
        new Decoder(bytes)
            .version(TAG, "a record")
            .version(isAnchored ? ANCHORED_VERSION : PLAIN_VERSION, "a copy's record");
    return in.end(
        new CopyRecord(
            in.number(),
            in.flag() ? OptionalLong.of(in.number()) : OptionalLong.empty(),
            in.flag(),
            in.flag()
                ? Optional.of(new Fenced(in.number(), in.number(), in.number()))
                : Optional.empty(),
            isAnchored ? Optional.of(new Anchor(in.number(), in.number())) : Optional.empty()));
  }

  byte[] encode() {
    Encoder out =
        new Encoder(64)
            .number(TAG)
            .number(anchor.isPresent() ? ANCHORED_VERSION : PLAIN_VERSION)
            .number(begunAtMillis);
    out.flag(completeAtMillis.isPresent());
    completeAtMillis.ifPresent(out::number);
    out.flag(isFaulty).flag(fenced.isPresent());
    fenced.ifPresent(
        it -> out.number(it.version()).number(it.authority()).number(it.surePosition()));
    anchor.ifPresent(it -> out.number(it.boot()).number(it.leadMillis()));
    return out.toArray();
  }
}
