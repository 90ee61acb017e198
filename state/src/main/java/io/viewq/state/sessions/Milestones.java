package io.viewq.state.sessions;

import io.viewq.rows.RowReader;
import io.viewq.rows.RowWriter;
import java.util.Arrays;

/**
 * The newest end of the list of a {@link Chain}'s milestones.
 *
 * <p>Each points at the one before it, and jumps further back by 1, 3, 7, 15, ... milestones, as in
 * Myers's random-access stack: where two equally long jumps follow each other, the next jumps over
 * both. A search then takes logarithmic time. This class holds the path of jumps from the newest
 * milestone, so that adding one never reads an old one.
 */
final class Milestones {
  private static final int SEQ = 0;
  private static final int MILLIS = 1;
  private static final int ADDRESS = 2;

  /** A milestone's jump leads 2^rank - 1 milestones back. */
  private static final int RANK = 3;

  private static final int FIELDS = 4;

  /**
   * The fields of each link, oldest first: each link's result jumps to the link before it. An
   * object for each would burden the collector.
   */
  private long[] path = new long[0];

  private int links;

  /** Returns the SEQ of the newest, or 0. */
  long newestSeq() {
    return field(0, SEQ);
  }

  /** Writes the links of the next milestone: to the newest, and to where it must jump. */
  void writeNextLinks(long seq, long millis, RowWriter out) {
    writeLink(0, seq, millis, out);
    writeLink(nextSpansTwo() ? 2 : 0, seq, millis, out);
  }

  private void writeLink(int back, long seq, long millis, RowWriter out) {
    ChainLink.writeBefore(
        seq - field(back, SEQ), millis - field(back, MILLIS), field(back, ADDRESS), out);
  }

  /** Adds a milestone that has the links of {@link #writeNextLinks}. */
  void add(long seq, long millis, long address) {
    int rank = 1;
    if (nextSpansTwo()) {
      rank += (int) field(0, RANK);
      links -= 2;
    }
    push(seq, millis, address, rank);
  }

  /** Returns the best place to start searching for a SEQ that is not above the newest. */
  ChainLink oldestAtOrAbove(long seq) {
    int back = 0;
    while (field(back + 1, SEQ) >= seq) {
      back++;
    }
    return new ChainLink(field(back, SEQ), field(back, MILLIS), field(back, ADDRESS));
  }

  void write(RowWriter out) {
    out.unsigned(links);
    for (int at = 0; at < links * FIELDS; at++) {
      out.unsigned(path[at]);
    }
  }

  static Milestones read(RowReader in) {
    Milestones milestones = new Milestones();
    for (int left = in.unsignedInt(); left > 0; left--) {
      milestones.push(in.unsigned(), in.unsigned(), in.unsigned(), in.unsignedInt());
    }
    return milestones;
  }

  private boolean nextSpansTwo() {
    return links >= 2 && field(0, RANK) == field(1, RANK);
  }

  /** Before the first link all fields are 0, so its SEQ is below every operation's. */
  private long field(int back, int field) {
    return back >= links ? 0 : path[(links - 1 - back) * FIELDS + field];
  }

  private void push(long seq, long millis, long address, int rank) {
    int at = links++ * FIELDS;
    if (at == path.length) {
      path = Arrays.copyOf(path, at + 2 * FIELDS);
    }
    path[at + SEQ] = seq;
    path[at + MILLIS] = millis;
    path[at + ADDRESS] = address;
    path[at + RANK] = rank;
  }
}
