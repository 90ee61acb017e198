package io.viewq.simulator.check;

import io.viewq.group.Checkpoint;
import io.viewq.simulator.observe.Observation;
import io.viewq.simulator.observe.Observation.Delivered;
import io.viewq.simulator.observe.Observation.Forked;
import io.viewq.simulator.observe.Observation.ViewDelivered;
import java.util.HashMap;
import java.util.Map;

/**
 * Group time never runs backwards or faster than real time.
 *
 * <p>A message is stamped after it is multicast and before it is delivered. So each multicast shows
 * that group time is at least so far behind real time, and no later delivery may show less.
 */
final class GroupTimeChecker extends Checker {
  /** Allows for clocks that count whole milliseconds. */
  static final long ROUNDING_MILLIS = 5;

  private record Place(int group, long position) {}

  private final Map<Integer, Long> provenLagMillis = new HashMap<>();

  /** A group that is split off goes on from what had been proven by then. */
  private final Map<Place, Long> lagsByEntry = new HashMap<>();

  GroupTimeChecker(History history) {
    super(history);
  }

  @Override
  public void observe(Observation observation) {
    switch (observation) {
      case ViewDelivered(var replica, _, var after) when history.isNews(replica, after) ->
          check(replica.group(), after);
      case Delivered(var replica, _, var messages, var after)
          when history.isNews(replica, after) -> {
        check(replica.group(), after);
        long lagMillis = history.multicastMillis(messages.getLast()) - after.timeMillis();
        lagsByEntry.put(
            new Place(replica.group(), after.position()),
            provenLagMillis.merge(replica.group(), lagMillis, Math::max));
      }
      case Forked(var parent, int child, var first) when history.forkOf(child).isEmpty() ->
          provenLagMillis.put(child, lagsByEntry.get(new Place(parent.group(), first.position())));
      default -> {}
    }
  }

  private void check(int group, Checkpoint after) {
    Checkpoint before = history.head(group);
    require(
        after.timeMillis() >= before.timeMillis()
            && after.elapsedMillis() >= before.elapsedMillis(),
        "group time ran backwards",
        before,
        after);
    Long lagMillis = provenLagMillis.get(group);
    if (lagMillis != null) {
      long gainedMillis = after.timeMillis() + lagMillis - history.nowMillis();
      require(
          gainedMillis <= ROUNDING_MILLIS,
          "group time ran faster than real time",
          gainedMillis + " ms gained",
          after);
    }
  }
}
