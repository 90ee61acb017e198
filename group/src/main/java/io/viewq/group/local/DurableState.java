package io.viewq.group.local;

import io.viewq.group.Decoder;
import io.viewq.group.Encoder;
import io.viewq.group.Epoch;
import io.viewq.group.Incarnation;
import io.viewq.group.Journal;
import io.viewq.group.NodeId;
import io.viewq.group.View;
import io.viewq.group.log.Mark;
import io.viewq.group.message.ReplicaTrust;
import java.util.ArrayList;
import java.util.List;

/**
 * What a replica must remember besides its log. It is written to the journal in order with the
 * entries, so whatever is acknowledged after a later sync can rely on it.
 */
public final class DurableState {
  private static final int VERSION = 3;
  private static final int VERSION_WITHOUT_SPLITS = 2;
  private static final int VERSION_WITHOUT_UPTIME = 1;

  /**
   * Says how much more than that epoch's elapsed time the wall clock read, and the machine's uptime
   * in that boot.
   */
  record WallAnchor(Epoch epoch, long offsetMillis, long boot, long uptimeOffsetMillis) {
    static final long NO_BOOT = 0;

    WallAnchor(Epoch epoch, long offsetMillis) {
      this(epoch, offsetMillis, NO_BOOT, 0);
    }

    WallAnchor datedNoLaterThan(Epoch latest) {
      return epoch.isAfter(latest)
          ? new WallAnchor(latest, offsetMillis, boot, uptimeOffsetMillis)
          : this;
    }
  }

  private final Journal journal;
  private final HostRecords records;
  private final Incarnation ofNode;
  private final List<Integer> children = new ArrayList<>();
  private Incarnation incarnation;
  private long tenure;
  private boolean isTenureInherited;
  private Epoch promised = Epoch.NONE;
  private Incarnation admitted = Incarnation.NONE;
  private Incarnation durablyAdmitted = Incarnation.NONE;
  private Mark stable = Mark.ORIGIN;
  private WallAnchor wallAnchor = new WallAnchor(Epoch.NONE, 0);
  private String divergence = "";

  DurableState(Environment environment) {
    journal = environment.journal();
    records = environment.records();
    ofNode = environment.incarnation();
    journal
        .recoveredState()
        .ifPresentOrElse(this::load, () -> tenure = environment.random().nextLong());
    incarnation = ofNode.during(tenure);
  }

  /** Whether the journal had none, so that it must be saved before anything else is. */
  boolean isNew() {
    return journal.recoveredState().isEmpty();
  }

  /**
   * See {@link StateFromParent}.
   *
   * @param shared an epoch of both groups. The parent's later ones mean nothing in the child
   */
  void inherit(DurableState parent, Epoch shared) {
    tenure = parent.tenure;
    incarnation = ofNode.during(tenure);
    isTenureInherited = true;
    wallAnchor = parent.wallAnchor.datedNoLaterThan(shared);
    save();
  }

  boolean hasPassedTenureTo(int child) {
    return children.contains(child);
  }

  void notePassedTenureTo(int child) {
    children.add(child);
    save();
  }

  /**
   * Takes up the standing that a stable view, of any replica's log, gives to an inherited tenure.
   * That replica has forgotten nothing of this group, even if it has none of its state yet.
   */
  public void claimInheritedSeat(View stableView, NodeId self) {
    Incarnation seat = stableView.roster().incarnationOf(self);
    if (isTenureInherited
        && admitted.equals(Incarnation.NONE)
        && seat.disk() == incarnation.disk()) {
      admit(seat);
      save();
      journal.sync(() -> durablyAdmitted = admitted.equals(seat) ? seat : durablyAdmitted);
    }
  }

  /**
   * Makes an unproven replica blank, since its disk is known to be an old image. It keeps its log,
   * from which it catches up, or a recovery goes on.
   */
  public void forgetFormerAdmission() {
    if (!admitted.equals(incarnation)) {
      admitted = Incarnation.NONE;
      durablyAdmitted = Incarnation.NONE;
      isTenureInherited = false;
      save();
      journal.sync(() -> {});
    }
  }

  /** Returns the node's incarnation in this group. */
  public Incarnation incarnation() {
    return incarnation;
  }

  /** Returns the newest epoch heard of. No older one is acknowledged. */
  public Epoch promised() {
    return promised;
  }

  /**
   * Only admission raises this, so a restart during a rebuild cannot make a voter. It rises only
   * once that is on disk: operators and the founding of a group rely on a voter surviving a power
   * cut.
   */
  public ReplicaTrust standing() {
    if (durablyAdmitted.equals(incarnation)) {
      return ReplicaTrust.VOTER;
    }
    return durablyAdmitted.disk() == incarnation.disk()
        ? ReplicaTrust.UNPROVEN
        : ReplicaTrust.BLANK;
  }

  /** Returns an entry that is known to be stable. Later ones may be stable too. */
  Mark stable() {
    return stable;
  }

  WallAnchor wallAnchor() {
    return wallAnchor;
  }

  /** Says how this replica was found to differ from the others; empty if it never was. */
  public String divergence() {
    return divergence;
  }

  public void diverged(String how) {
    divergence = how;
    save();
  }

  /** Raises the promise, if the epoch is newer. */
  public void promise(Epoch epoch) {
    if (epoch.isAfter(promised)) {
      promised = epoch;
      save();
    }
  }

  /** Notes a view of this replica's log that is stable. One that admits it makes it a voter. */
  public void noteStable(View view, NodeId self) {
    boolean admits = view.roster().incarnationOf(self).equals(incarnation);
    if (admits) {
      admit(incarnation);
    }
    noteStable(Mark.of(view));
    if (admits && standing() != ReplicaTrust.VOTER) {
      journal.sync(() -> durablyAdmitted = incarnation);
    }
  }

  private void admit(Incarnation seat) {
    if (seat.equals(incarnation)) {
      records.admitted();
    }
    admitted = seat;
  }

  /** Notes an entry of this replica's log that is stable. */
  public void noteStable(Mark entry) {
    stable = entry.isAfter(stable) ? entry : stable;
    save();
  }

  void anchor(WallAnchor anchor) {
    wallAnchor = anchor;
    save();
  }

  /** Writes the state to the journal, changed or not. */
  public void save() {
    Encoder out = new Encoder(128).number(VERSION).epoch(promised).incarnation(admitted);
    out.epoch(stable.epoch()).number(stable.index()).text(divergence).number(tenure);
    out.epoch(wallAnchor.epoch).number(wallAnchor.offsetMillis);
    out.number(wallAnchor.boot).number(wallAnchor.uptimeOffsetMillis);
    journal.saveState(
        out.flag(isTenureInherited).list(children, (list, child) -> list.number(child)).toArray());
  }

  private void load(byte[] bytes) {
    Decoder in = new Decoder(bytes);
    int version = in.versionBetween(VERSION_WITHOUT_UPTIME, VERSION, "a replica's state");
    promised = in.epoch();
    admitted = in.incarnation();
    durablyAdmitted = admitted;
    stable = new Mark(in.epoch(), in.number());
    divergence = in.text();
    tenure = in.number();
    wallAnchor =
        version == VERSION_WITHOUT_UPTIME
            ? new WallAnchor(in.epoch(), in.number())
            : new WallAnchor(in.epoch(), in.number(), in.number(), in.number());
    if (version > VERSION_WITHOUT_SPLITS) {
      isTenureInherited = in.flag();
      children.addAll(in.list(list -> list.upTo(Integer.MAX_VALUE)));
    }
    var _ = in.end(this);
  }
}
