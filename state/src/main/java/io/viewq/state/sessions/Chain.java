package io.viewq.state.sessions;

import io.viewq.rows.RowReader;
import io.viewq.rows.RowWriter;

/**
 * The newest end of the list of a session's results that each raised its highest SEQ. Along that
 * list both SEQ and time rise.
 *
 * <p>Each result points at the one before it. Every few, one is also among the {@link Milestones},
 * which let a search skip ahead. The rest touch nothing but this small object.
 */
final class Chain {
  /** A search ends with up to this many single steps. */
  private static final int RESULTS_PER_MILESTONE = 8;

  private final Milestones milestones;
  private int sinceMilestone;

  // A link here would be a new object for each operation, and an old one would point at it.
  private long newestSeq;
  private long newestMillis;
  private long newestAddress;

  Chain() {
    this(new Milestones());
  }

  private Chain(Milestones milestones) {
    this.milestones = milestones;
  }

  long highestSeq() {
    return newestSeq;
  }

  /** Writes the list of what the next result must point at, newest first. */
  void writeNextLinks(long seq, long millis, RowWriter out) {
    out.unsigned(isMilestoneNext() ? 3 : 1);
    ChainLink.writeBefore(seq - newestSeq, millis - newestMillis, newestAddress, out);
    if (isMilestoneNext()) {
      milestones.writeNextLinks(seq, millis, out);
    }
  }

  /** Adds a result that has the links of {@link #writeNextLinks}. */
  void add(long seq, long millis, long address) {
    if (isMilestoneNext()) {
      milestones.add(seq, millis, address);
    }
    sinceMilestone = (sinceMilestone + 1) % RESULTS_PER_MILESTONE;
    setNewest(seq, millis, address);
  }

  /** Returns the best place to start searching for a SEQ that is not above the highest. */
  ChainLink oldestAtOrAbove(long seq) {
    return milestones.newestSeq() < seq ? newest() : milestones.oldestAtOrAbove(seq);
  }

  void write(RowWriter out) {
    milestones.write(out);
    out.unsigned(sinceMilestone).unsigned(newestSeq).unsigned(newestMillis).unsigned(newestAddress);
    out.unsigned(0); // The format has room for a rank.
  }

  static Chain read(RowReader in) {
    Chain chain = new Chain(Milestones.read(in));
    chain.sinceMilestone = in.upTo(RESULTS_PER_MILESTONE - 1);
    chain.setNewest(in.unsigned(), in.unsigned(), in.unsigned());
    var _ = in.unsignedInt();
    return chain;
  }

  private boolean isMilestoneNext() {
    return sinceMilestone == RESULTS_PER_MILESTONE - 1;
  }

  private ChainLink newest() {
    return new ChainLink(newestSeq, newestMillis, newestAddress);
  }

  private void setNewest(long seq, long millis, long address) {
    newestSeq = seq;
    newestMillis = millis;
    newestAddress = address;
  }
}
