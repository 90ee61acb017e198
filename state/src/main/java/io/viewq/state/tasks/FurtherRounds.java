package io.viewq.state.tasks;

import com.google.protobuf.ByteString;
import io.viewq.rows.Name;
import io.viewq.state.tasks.RecalledOffers.Cleared;
import java.util.List;
import java.util.Set;
import java.util.function.Function;

/**
 * Goes on with a claim whose {@link ClaimSearch} has paused. Taking a shared lock changes which
 * tasks are on offer, so the claim takes what has been found, and searches again.
 *
 * <p>It is too late to defer by then. So a claim that runs out of the entry's budget ends short. It
 * has passed no task over, and has left the rest on offer.
 *
 * @param freed the locks that the claim's own completion has freed
 */
record FurtherRounds(
    Tables tables, Lifecycle lifecycle, Name zone, Set<Name> freed, long nowMillis) {
  /** The largest claim can then have its fill of tasks that have a few locks each. */
  private static final int MOST_WORK = 16 << 10;

  /** Takes a way to grant a task, which returns its payload. */
  void fill(QueueClaim claim, ReplyRoom room, Function<Task, ByteString> take) {
    RecalledOffers recalls = new RecalledOffers(tables, lifecycle, zone, freed, nowMillis);
    long workBefore = tables.budget().workDone();
    boolean hasPaused = true;
    while (hasPaused && !room.isFull() && tables.budget().workDone() - workBefore < MOST_WORK) {
      tables.budget().earnLane();
      Cleared cleared = recalls.clearWayFor(claim.ofAtMost(room.tasksLeft()), List.of());
      if (cleared == null) {
        break;
      }
      ClaimSearch search = new ClaimSearch(tables, cleared.ends(), freed, nowMillis);
      List<IndexEntry> offers = search.find(cleared.claim());
      if (offers == null) {
        break;
      }
      for (int i = 0; i < offers.size() && !room.isFull(); i++) {
        tables.room().make();
        room.add(take.apply(tables.live().get(offers.get(i))));
      }
      hasPaused = search.hasPaused();
    }
    // Only this claim had to leave those locks to more urgent tasks that need nothing else.
    for (Name lock : freed) {
      tables.room().make();
      tables.locks().named(zone, lock).stopKeeping();
    }
  }
}
