package io.viewq.group.copy;

import io.viewq.group.Decoder;
import io.viewq.group.Encoder;
import io.viewq.group.Journal;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * The state record of a copy's journal. No replica can read it, so a copy is never taken for a disk
 * that has voted. Its times are wall-clock times.
 *
 * @param completeAtMillis see {@link Copy#completeAtMillis}
 * @param isFaulty see {@link Copy#isFaulty}
 */
record CopyRecord(
    long begunAtMillis, OptionalLong completeAtMillis, boolean isFaulty, Optional<Fenced> fenced) {
  /** It stands where a replica's record has its version, which is never 0. */
  private static final int TAG = 0;

  private static final int VERSION = 1;

  static Optional<CopyRecord> of(Journal journal) {
    return journal.recoveredState().filter(bytes -> bytes[0] == TAG).map(CopyRecord::decode);
  }

  private static CopyRecord decode(byte[] bytes) {
    Decoder in = new Decoder(bytes).version(TAG, "a record").version(VERSION, "a copy's record");
    return in.end(
        new CopyRecord(
            in.number(),
            in.flag() ? OptionalLong.of(in.number()) : OptionalLong.empty(),
            in.flag(),
            in.flag()
                ? Optional.of(new Fenced(in.number(), in.number(), in.number()))
                : Optional.empty()));
  }

  byte[] encode() {
    Encoder out = new Encoder(32).number(TAG).number(VERSION).number(begunAtMillis);
    out.flag(completeAtMillis.isPresent());
    completeAtMillis.ifPresent(out::number);
    out.flag(isFaulty).flag(fenced.isPresent());
    fenced.ifPresent(
        it -> out.number(it.version()).number(it.authority()).number(it.surePosition()));
    return out.toArray();
  }
}
