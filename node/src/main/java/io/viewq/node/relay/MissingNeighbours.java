package io.viewq.node.relay;

import io.viewq.group.detector.Waits;
import io.viewq.service.holders.HolderWaits;
import java.util.Map;

/**
 * The waits of the nodes that should be beside this one in a {@link WaitTree}, and are not. Such a
 * node may be cut off or frozen and still take holders' commands, however long it has been silent.
 * Each of those holders has {@link HolderWaits#SILENCE_MILLIS} from its own request to turn to
 * another node.
 */
final class MissingNeighbours {
  private static final long NEVER = Long.MIN_VALUE;

  private long missingSinceMillis = NEVER;
  private long countsUntilMillis = NEVER;
  private boolean haveAllBeenHeard;

  /** Says that the map has given this node other neighbours, which need a moment to link. */
  void expectOthers() {
    haveAllBeenHeard = false;
  }

  Waits waitsAt(long nowMillis, boolean isAnyMissing) {
    if (isAnyMissing) {
      missingSinceMillis = missingSinceMillis == NEVER ? nowMillis : missingSinceMillis;
      // It may come back as a new process, which knows nothing of what the old one was asked.
      if (haveAllBeenHeard || nowMillis - missingSinceMillis >= HolderWaits.SILENCE_MILLIS) {
        countsUntilMillis = nowMillis + HolderWaits.SILENCE_MILLIS;
      }
    } else {
      haveAllBeenHeard = true;
      missingSinceMillis = nowMillis < countsUntilMillis ? missingSinceMillis : NEVER;
    }
    return missingSinceMillis == NEVER
        ? Waits.NONE
        : new Waits(
            (int) Math.min(nowMillis - missingSinceMillis, HolderWaits.SILENCE_MILLIS), Map.of());
  }
}
