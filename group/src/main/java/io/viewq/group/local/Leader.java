package io.viewq.group.local;

import io.viewq.group.Epoch;
import io.viewq.group.NodeId;
import io.viewq.group.message.Message;
import org.jspecify.annotations.Nullable;

/** The candidate or sequencer to whom a replica has given its promise, and whether it is lost. */
public final class Leader {
  /** Backs up the failure detector, which cannot see that one group's messages have stopped. */
  private static final long SILENCE_MILLIS = 1_500;

  private final Local local;
  private final NodeId node;
  private final Epoch epoch;
  private final Silence silence;

  private boolean resigned;
  private @Nullable String suspicion;

  public Leader(Local local, NodeId node, Epoch epoch) {
    this.local = local;
    this.node = node;
    this.epoch = epoch;
    silence = new Silence(local, node);
    heard();
  }

  public NodeId node() {
    return node;
  }

  public Epoch epoch() {
    return epoch;
  }

  public void heard() {
    silence.restart();
    suspicion = null;
    resigned = false;
    checkSuspicion();
  }

  /** A suspicion lasts until the leader speaks again: it may have ended only by a restart. */
  public void checkSuspicion() {
    if (suspicion == null && !local.suspicions().trusts(node) && !isAsSlowAsThis()) {
      suspicion = local.suspicions().describe(node);
    }
  }

  /** Where most disks are slow, another leader would be no better. */
  private boolean isAsSlowAsThis() {
    return local.suspicions().isSlow(node) && local.suspicions().isSlow(local.self());
  }

  /**
   * A leader that looks for another has given up its epoch. That too holds only until it speaks
   * again: the probe may be a late one, from a life in which it had promised something else.
   */
  public void onProbe(NodeId from, Message.Probe probe) {
    resigned |=
        from.equals(node) && probe.lacksSequencer() && !epoch.isAfter(probe.report().promised());
  }

  public @Nullable String loss() {
    if (suspicion != null) {
      return suspicion;
    }
    if (resigned) {
      return node + " resigned";
    }
    return silence.exceeds(SILENCE_MILLIS) ? local.suspicions().describe(node) : null;
  }
}
