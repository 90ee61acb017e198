package io.viewq.state.tasks;

import io.viewq.protocol.Limits;
import io.viewq.protocol.wire.FailureCause;
import io.viewq.protocol.wire.TaskState;
import io.viewq.rows.Key;
import io.viewq.state.tasks.Prerequisites.Awaited;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Finds out whether a blocked task may wait for further ones, which it may not if one of them waits
 * for it.
 *
 * <p>One walk goes from the task through its dependants, and another from the new steps through
 * what they wait for. They take turns, and either settles the matter by ending. So the cost follows
 * the smaller side: a pick with a million dependants is no burden, and neither is a long chain.
 */
final class CycleSearch {
  /** A task that a walk has yet to go on from, and where in its index of dependants. */
  private record Place(Key task, Rank from) {}

  private static final class Walk {
    final Deque<Place> left = new ArrayDeque<>();

    /** For each task that it has reached, the id from which it set out. */
    final Map<Key, String> origins = new HashMap<>();

    int links;

    void reach(Key task, String origin) {
      if (origins.putIfAbsent(task, origin) == null) {
        left.add(new Place(task, Rank.LOWEST));
      }
    }
  }

  private final Tables tables;
  private final Task task;
  private final Walk down = new Walk();
  private final Walk up = new Walk();

  CycleSearch(Tables tables, Task task) {
    this.tables = tables;
    this.task = task;
  }

  /** Takes the ids of unfinished tasks. Any row may leave the cache. */
  void requireNoneThrough(List<String> ids) throws Refusal {
    down.reach(task.key, task.id());
    ids.forEach(id -> up.reach(Keys.task(task.zone, id), id));
    while (!down.left.isEmpty() && !up.left.isEmpty()) {
      tables.room().make();
      if (Math.min(down.links, up.links) > Limits.LINKS_SEARCHED_FOR_CYCLE) {
        throw refusal(FailureCause.TOO_MANY_STEPS, up.left.element().task());
      } else if (down.links < up.links) {
        stepDown(down.left.remove());
      } else {
        stepUp(up.left.remove().task());
      }
    }
  }

  /** Follows one link. */
  private void stepDown(Place place) throws Refusal {
    Task awaited = blocked(place.task());
    IndexEntry link =
        awaited == null || awaited.dependants == 0
            ? null
            : tables.indexes().ceiling(Keys.dependants(awaited.dependants), place.from());
    if (link != null) {
      down.left.addFirst(new Place(place.task(), link.rank().next()));
      follow(down, link.target(), task.id());
    }
  }

  private void stepUp(Key key) throws Refusal {
    Task dependant = blocked(key);
    if (dependant != null && dependant.prerequisites != null) {
      for (Awaited link : dependant.prerequisites.tasks()) {
        Key awaitedKey = Keys.task(task.zone, link.id());
        Task awaited = blocked(awaitedKey);
        if (awaited != null && awaited.dependants == link.dependants()) {
          follow(up, awaitedKey, originOf(key));
        } else {
          count(up);
        }
      }
    }
  }

  private void follow(Walk walk, Key to, String origin) throws Refusal {
    count(walk);
    walk.reach(to, origin);
    if (down.origins.containsKey(to) && up.origins.containsKey(to) && blocked(to) != null) {
      throw refusal(FailureCause.CYCLE, to);
    }
  }

  private void count(Walk walk) {
    walk.links++;
    tables.budget().spendOnTask();
  }

  /** Returns null unless users see it as blocked. Only such a task can be part of a cycle. */
  private @Nullable Task blocked(Key key) {
    Task found = tables.live().peek(key);
    return found != null
            && found.state == TaskState.BLOCKED
            && !tables.states().isCancelledByRecall(found)
        ? found
        : null;
  }

  private String originOf(Key reached) {
    return Linked.row(up.origins.get(reached), reached);
  }

  private Refusal refusal(FailureCause cause, Key reached) {
    return Refusal.cannotWait(TaskState.BLOCKED, cause).about(originOf(reached));
  }
}
