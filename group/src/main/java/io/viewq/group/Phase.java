package io.viewq.group;

import org.jspecify.annotations.Nullable;

/**
 * What a replica is doing about the newest epoch that it has promised.
 *
 * <pre>
 * any phase  -- an append of that epoch or a newer one --&gt; Following
 * any phase  -- a wedge of a newer epoch --&gt;               Wedged
 * any phase  -- it has no sequencer, nor has a majority --&gt; Flush
 * Following  -- a handover --&gt;                             Flush
 * Flush      -- the cut is made --&gt;                        Sequencing
 * Flush, Sequencing -- superseded, or no majority --&gt;      Unattached
 * </pre>
 *
 * A phase is dropped whole when the promise rises, so nothing that it had under way can acknowledge
 * an older epoch afterwards.
 */
sealed interface Phase permits Phase.Unattached, Wedged, Flush, Following, Sequencing {
  /** Says why the replica has no sequencer; null while it has one, or expects one. */
  @Nullable String loss();

  /** A replica that has just started, or has given up its own epoch. */
  record Unattached(String loss) implements Phase {}
}
