package io.viewq.state;

import static java.util.stream.Collectors.toSet;

import io.viewq.state.zones.SurrenderedCapacity;
import java.util.ArrayList;
import java.util.List;

/**
 * The locks of a state's own zones whose capacities are not the default. No event shows those.
 *
 * @param isWhole false if there are too many to list
 */
public record CapacityList(List<SurrenderedCapacity> locks, boolean isWhole) {
  private static final int MOST = 50_000;

  public static CapacityList read(StateMachine state) {
    List<SurrenderedCapacity> locks = new ArrayList<>();
    state
        .board()
        .forEachCapacity(
            state.board().zonesWithState("").filter(state.zones().share()::owns).collect(toSet()),
            lock -> {
              if (locks.size() <= MOST) {
                locks.add(lock);
              }
            });
    return new CapacityList(locks, /* isWhole= */ locks.size() <= MOST);
  }
}
