package io.viewq.simulator.check;

import io.viewq.protocol.Requests;
import io.viewq.protocol.wire.Event;
import io.viewq.protocol.wire.Event.Kind;
import io.viewq.protocol.wire.Release;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.TaskState;
import io.viewq.protocol.wire.Where;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/**
 * An operation with a {@code where} began at some moment between its request and its result. Its
 * counts, and the next event of each task that matched then, are what that calls for. So a recall
 * holds at once, and each ends whatever fails meanwhile. The {@link EventChecker} hands it the
 * feeds.
 */
final class WaveChecker extends Checker {
  private static final Set<Kind> HELD = Set.of(Kind.CLAIMED, Kind.OVERDUE, Kind.CANCEL_REQUESTED);
  private static final Set<Kind> FINISHED = Set.of(Kind.COMPLETED, Kind.CANCELLED);

  WaveChecker(History history) {
    super(history);
  }

  /** Takes the zone's events up to the result's position. */
  void check(History.Result result, List<Event> events) {
    Where where = Requests.whereOf(result.write()).orElseThrow();
    long askedAt = history.fateOf(result.operation()).began.head().position();
    Map<String, Event> covered = new HashMap<>();
    Set<String> askedToStop = new HashSet<>();
    for (int start = 0; start <= events.size(); start++) {
      List<Event> later = events.subList(start, events.size());
      if ((later.isEmpty() || later.getFirst().getPosition() > askedAt)
          && fits(result, covered.values(), askedToStop, later)) {
        return;
      } else if (!later.isEmpty()) {
        Event event = later.getFirst();
        covered.compute(event.getTask(), (_, _) -> matches(where, event) ? event : null);
        if (event.getKind() == Kind.CANCEL_REQUESTED) {
          askedToStop.add(event.getTask());
        }
      }
    }
    require(
        false,
        "no moment explains what an operation on many tasks did",
        result.operation(),
        result.reply());
  }

  private static boolean matches(Where where, Event last) {
    return !FINISHED.contains(last.getKind())
        && (!where.hasTag() || where.getTag().equals(last.getTag()))
        && (!where.hasQueue() || where.getQueue().equals(last.getQueue()));
  }

  /** Takes the last event of each task that it covers, if it began before the later ones. */
  private static boolean fits(
      History.Result result,
      Collection<Event> covered,
      Set<String> askedToStop,
      List<Event> later) {
    Map<String, Event> firsts = new HashMap<>();
    later.stream()
        .filter(it -> it.getKind() != Kind.OVERDUE)
        .forEach(it -> firsts.putIfAbsent(it.getTask(), it));
    UnaryOperator<Event> next =
        last -> firsts.getOrDefault(last.getTask(), Event.getDefaultInstance());
    List<Event> held = covered.stream().filter(it -> HELD.contains(it.getKind())).toList();
    List<Event> unheld = covered.stream().filter(it -> !HELD.contains(it.getKind())).toList();
    Reply reply = result.reply();
    if (reply.hasRecalled()) {
      return reply.getRecalled().getCancelled() == unheld.size()
          && reply.getRecalled().getCancelRequested() == held.size()
          && unheld.stream().map(next).allMatch(it -> it.getKind() == Kind.CANCELLED)
          && held.stream()
              .allMatch(
                  it ->
                      askedToStop.contains(it.getTask())
                          || next.apply(it).getKind() == Kind.CANCEL_REQUESTED);
    } else if (reply.hasUpdated()) {
      List<Kind> fates =
          unheld.stream()
              .filter(it -> it.getKind() != Kind.DEAD)
              .map(next)
              .map(Event::getKind)
              .filter(kind -> kind != Kind.CLAIMED)
              .toList();
      return fates.equals(Collections.nCopies((int) reply.getUpdated(), Kind.UPDATED));
    }
    // Clients give each release a reason of its own. An extension is no event, so any overdue task
    // may be spared.
    Release release = result.write().getRelease();
    Predicate<Event> isOwn = it -> it.getReason().equals(release.getReason());
    List<Event> candidates =
        (release.getState() == TaskState.DEAD
                ? unheld.stream().filter(it -> it.getKind() == Kind.DEAD)
                : held.stream().filter(it -> it.getKind() != Kind.CLAIMED))
            .map(next)
            .toList();
    return later.stream().filter(isOwn).count() == reply.getReleased()
        && candidates.stream().filter(isOwn).count() == reply.getReleased()
        && (release.getState() != TaskState.DEAD
            || !candidates.contains(Event.getDefaultInstance()));
  }
}
