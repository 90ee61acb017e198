package io.viewq.dispatch.sessions;

import io.viewq.dispatch.store.RowReader;
import io.viewq.dispatch.store.RowWriter;
import java.util.ArrayList;
import java.util.List;

/**
 * The newest end of the list of a session's results that each raised its highest SEQ. Along that
 * list both SEQ and time rise.
 *
 * <p>Each result points at the one before it, and jumps further back by 1, 3, 7, 15, ... results,
 * as in Myers's random-access stack: where two equally long jumps follow each other, the next
 * result jumps over both. A search then takes logarithmic time. This class holds the path of jumps
 * from the newest result, so that adding one never reads an old one.
 */
final class Chain {
  /** Oldest first: each link's result jumps to the link before it. */
  private final List<Link> path = new ArrayList<>();

  Link newest() {
    return fromEnd(0);
  }

  /** Returns where the next result must jump to. */
  Link nextJump() {
    return fromEnd(nextSpansTwo() ? 2 : 0);
  }

  /** Adds a result that points at {@link #newest} and {@link #nextJump}. */
  void add(long seq, long millis, long address) {
    int rank = 1;
    if (nextSpansTwo()) {
      path.removeLast();
      rank += path.removeLast().rank();
    }
    path.add(new Link(seq, millis, address, rank));
  }

  /** Returns the best place to start searching for a SEQ that is not above the newest. */
  Link oldestAtOrAbove(long seq) {
    int back = 0;
    while (fromEnd(back + 1).seq() >= seq) {
      back++;
    }
    return fromEnd(back);
  }

  int links() {
    return path.size();
  }

  void write(RowWriter out) {
    out.unsigned(path.size());
    path.forEach(link -> link.write(out));
  }

  static Chain read(RowReader in) {
    Chain chain = new Chain();
    for (int left = in.unsignedInt(); left > 0; left--) {
      chain.path.add(Link.read(in));
    }
    return chain;
  }

  private boolean nextSpansTwo() {
    return path.size() >= 2 && fromEnd(0).rank() == fromEnd(1).rank();
  }

  private Link fromEnd(int back) {
    return back < path.size() ? path.get(path.size() - 1 - back) : Link.NONE;
  }
}
