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
  private static final int FIELDS = 4;

  /**
   * The fields of each link, oldest first: each link's result jumps to the link before it. An
   * object for each would burden the collector.
   */
  private long[] path = new long[0];

  private int links;

  ChainLink newest() {
    return fromEnd(0);
  }

  /** Returns where the next milestone must jump to. */
  ChainLink nextJump() {
    return fromEnd(nextSpansTwo() ? 2 : 0);
  }

  /** Adds a milestone that points at {@link #newest} and {@link #nextJump}. */
  void add(long seq, long millis, long address) {
    int rank = 1;
    if (nextSpansTwo()) {
      rank += newest().rank();
      links -= 2;
    }
    push(new ChainLink(seq, millis, address, rank));
  }

  /** Returns the best place to start searching for a SEQ that is not above the newest. */
  ChainLink oldestAtOrAbove(long seq) {
    int back = 0;
    while (fromEnd(back + 1).seq() >= seq) {
      back++;
    }
    return fromEnd(back);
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
      milestones.push(ChainLink.read(in));
    }
    return milestones;
  }

  private boolean nextSpansTwo() {
    return links >= 2 && fromEnd(0).rank() == fromEnd(1).rank();
  }

  private ChainLink fromEnd(int back) {
    if (back >= links) {
      return ChainLink.NONE;
    }
    int at = (links - 1 - back) * FIELDS;
    return new ChainLink(path[at], path[at + 1], path[at + 2], (int) path[at + 3]);
  }

  private void push(ChainLink link) {
    int at = links++ * FIELDS;
    if (at == path.length) {
      path = Arrays.copyOf(path, at + 2 * FIELDS);
    }
    path[at] = link.seq();
    path[at + 1] = link.millis();
    path[at + 2] = link.address();
    path[at + 3] = link.rank();
  }
}
