package io.viewq.api.backend;

import io.viewq.group.copy.Copy;
import org.jspecify.annotations.Nullable;

/**
 * A copy that this node keeps for a site's standby.
 *
 * @param position how far it has been applied
 * @param lagMillis since it last held all that a serving replica called stable, or else was begun
 * @param isWhole whether it holds the group as it was that long ago
 * @param isCopying whether a snapshot is on its way to it
 * @param obstacle what keeps it from getting on until an operator acts; empty if nothing does
 * @param splits see {@link Backend#splitsOf}. Release 0.5.0 does not say
 */
public record CopyState(
    String site,
    int group,
    long position,
    long lagMillis,
    boolean isWhole,
    boolean isCopying,
    String obstacle,
    @Nullable Integer splits) {

  /** The obstacle of a copy that a promotion has left behind. */
  public static final String KEPT = "it keeps the old data until 'viewq standby discard'";

  /** Returns it as it stands that much later, if nothing has happened. */
  public CopyState after(long millis) {
    return new CopyState(
        site, group, position, lagMillis + millis, isWhole, isCopying, obstacle, splits);
  }

  /** See {@link Copy#UNKNOWN_LAG_MILLIS}. */
  public boolean knowsLag() {
    return lagMillis < Copy.UNKNOWN_LAG_MILLIS;
  }
}
