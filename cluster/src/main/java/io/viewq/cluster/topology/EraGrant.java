package io.viewq.cluster.topology;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import io.viewq.cluster.config.ConfigException;

/**
 * The directory's leave for one replica to begin an era of a group. Each is above all before it, so
 * no two histories of a group have the same era, whatever the nodes' clocks say and whichever of
 * them are lost.
 *
 * @param nonce that of the one request to which it is granted
 * @param ordinaryEra the last one, this included, that went to a flush which leaves the lineup as
 *     it is, or 0. No report shows whether the group has served in it
 */
public record EraGrant(
    long era,
    long nonce,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) @JsonSetter(nulls = Nulls.AS_EMPTY)
        long ordinaryEra) {
  /** Releases without this level know neither a grant nor the view that follows it. */
  public static final int LEVEL = 3;

  public EraGrant(long era, long nonce) {
    this(era, nonce, /* ordinaryEra= */ 0);
  }

  /**
   * Returns the least era for a history that may lack some of the group's, at that date.
   *
   * <p>A child goes on in its parent's era, which only the parent's placement shows. And the date
   * passes an era's tokens only by the time since that era's own date. One that was begun ahead of
   * the clock has had longer to use them up, so the next must leave it as much room as an old side.
   */
  public static long leastAfterLoss(Topology map, int group, long dateSecond) {
    SplitLineage lineage = SplitLineage.of(map, group);
    long least = lineage.lastEra() + 1;
    for (int member : lineage.line()) {
      Placement placement = map.group(member);
      // Not the last grant's, or each flush that fails would add the margin again.
      long served =
          Math.max(
              placement.assignment().lineup().era(),
              placement.grant() == null ? 0 : placement.grant().ordinaryEra());
      boolean wasForcedLately =
          !placement.owesEra()
              && placement.leastEra() > 0
              && placement.leastEra() + Placement.ERAS_AHEAD_OF_OLD_SIDE > dateSecond;
      if (served > dateSecond || wasForcedLately) {
        least = Math.max(least, served + Placement.ERAS_AHEAD_OF_OLD_SIDE);
      }
    }
    return least;
  }

  /**
   * Whether the group's old disks may have given out higher tokens while a recovery was beginning
   * that era. It must then begin another.
   */
  boolean overtakes(long recoveredEra) {
    return ordinaryEra > recoveredEra;
  }

  /** Returns the group with the grant that is asked for, or throws {@link ConfigException}. */
  static Placement record(Placement group, int level, MapChange.Grant request) {
    EraGrant asked = request.grant();
    long earlier = group.grant() == null ? 0 : group.grant().ordinaryEra();
    EraGrant next = new EraGrant(asked.era, asked.nonce, Math.max(earlier, asked.ordinaryEra));
    if (next.equals(group.grant())) {
      return group;
    } else if (level < LEVEL) {
      throw new ConfigException("the cluster is below level " + LEVEL);
    } else if (group.assignment().lineup().era() > request.replaces()) {
      throw new ConfigException("the group has been recovered since this node last heard of it");
    } else if (request.grant().era() <= group.era()) {
      throw new ConfigException("another replica has been granted that era, or a later one");
    }
    return group.withGrant(next);
  }
}
