package io.viewq.node.standby;

import static java.util.Comparator.comparing;

import io.viewq.group.Clock;
import io.viewq.group.NodeId;
import io.viewq.group.copy.Copy;
import io.viewq.group.log.Mark;
import io.viewq.node.standby.StandbyMessage.Held;
import io.viewq.node.standby.StandbyMessage.Standing;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * What one keeper of a site's copies knows of the others, and whether it is the <em>puller</em>:
 * the one that pulls from the site, while the others pull from it. Nothing but the traffic depends
 * on there being exactly one.
 */
final class Keepers {
  private static final int SURVEY_MILLIS = 200;

  /** Without a puller, each keeper waits this much longer than the one before it. */
  private static final int TURN_MILLIS = 500;

  /** A puller that has not reached the site for this long lets another try, for as long. */
  private static final int TRIAL_MILLIS = 10_000;

  /** While the site writes, the keepers take turns at being ahead by less than this. */
  private static final int LEVEL_MILLIS = 1_000;

  /** Another keeper's copy, as of a time that is no later than when it said so. */
  record Neighbour(NodeId node, Held held, long toldAtMillis) {}

  private static final class Other {
    @Nullable Standing standing;

    /** What it has said in the last {@link #LEVEL_MILLIS}, by when it was asked. */
    final NavigableMap<Long, Standing> lately = new TreeMap<>();

    long toldAtMillis;
    long answeredAtMillis = Long.MIN_VALUE;
    long askedAtMillis = Long.MIN_VALUE / 2;
    boolean isAsked;
  }

  private final String site;
  private final NodeId self;
  private final StandbyCalls calls;
  private final Clock clock;
  private final Runnable onNews;
  private final Map<NodeId, Other> others = new TreeMap<>();

  private List<NodeId> order = List.of();
  private boolean isPulling;
  private int hindered = Standing.UNFIT;
  private long sawPullerAtMillis;
  private long reachedSiteAtMillis;
  private long abstainsUntilMillis = Long.MIN_VALUE;

  Keepers(String site, NodeId self, StandbyCalls calls, Clock clock, Runnable onNews) {
    this.site = site;
    this.self = self;
    this.calls = calls;
    this.clock = clock;
    this.onNews = onNews;
    this.sawPullerAtMillis = clock.monotonicMillis();
  }

  void setNodes(List<NodeId> keepers) {
    order = keepers;
    others.keySet().retainAll(keepers);
    keepers.stream()
        .filter(node -> !node.equals(self))
        .forEach(node -> others.computeIfAbsent(node, _ -> new Other()));
  }

  boolean isPulling() {
    return isPulling;
  }

  /**
   * Whether this keeper pulls a group from the site. A node that the group is moving to or from has
   * no copy, so if the puller is one, the first keeper that is none does it instead.
   */
  boolean pulls(List<NodeId> nodesOfGroup) {
    List<NodeId> answering = othersThat(_ -> true);
    return isPulling
        || (othersThat(Standing::isPulling).stream().anyMatch(nodesOfGroup::contains)
            && order.stream()
                .takeWhile(node -> !node.equals(self))
                .allMatch(node -> nodesOfGroup.contains(node) || !answering.contains(node)));
  }

  Standing standingWith(Map<Integer, Held> copies) {
    return new Standing(isPulling, hindered, copies);
  }

  void noteSiteAnswered() {
    reachedSiteAtMillis = clock.monotonicMillis();
  }

  /** Returns the other keepers' copy of the group that is furthest on. */
  Optional<Neighbour> best(int group) {
    return others.entrySet().stream()
        .flatMap(other -> copyOf(other.getKey(), other.getValue(), group).stream())
        .max(comparing((Neighbour it) -> it.held().end()).thenComparingLong(Keepers::completeAt));
  }

  /**
   * Whether the copy has what that keeper has of the group. One that is silent may have all that
   * the site had when it last answered, or at {@code sinceMillis} if that is later. One that shows
   * no copy may have all that the site had at {@code sinceMillis}: it may be on a wrong data path,
   * or installing a snapshot.
   */
  boolean isLevelWith(NodeId node, int group, Copy own, long sinceMillis) {
    long ownAtMillis = own.completeAtMillis().orElse(Long.MIN_VALUE);
    Other other = others.getOrDefault(node, new Other());
    if (other.standing == null || clock.monotonicMillis() - other.toldAtMillis > LEVEL_MILLIS) {
      return ownAtMillis >= Math.max(sinceMillis, other.answeredAtMillis);
    }
    Optional<Neighbour> copy = copyOf(node, other, group);
    if (copy.isEmpty()) {
      return ownAtMillis >= sinceMillis;
    }
    return copy.filter(it -> it.held().end().isAfter(own.end()))
        .map(it -> isAsRecentAs(it, ownAtMillis) && wasLatelyNoFurther(other, group, own.end()))
        .orElse(true);
  }

  private static boolean isAsRecentAs(Neighbour copy, long ownAtMillis) {
    return copy.held().goal().isPresent() && ownAtMillis >= completeAt(copy) - LEVEL_MILLIS;
  }

  /** A keeper that has restarted gives too early a time, or none, so its entries must show it. */
  private static boolean wasLatelyNoFurther(Other other, int group, Mark end) {
    return other.lately.values().stream()
        .map(standing -> standing.copies().get(group))
        .anyMatch(held -> held != null && !held.end().isAfter(end));
  }

  private static long completeAt(Neighbour copy) {
    return copy.held()
        .goal()
        .map(it -> copy.toldAtMillis() - it.ageMillis())
        .orElse(Long.MIN_VALUE);
  }

  private static Optional<Neighbour> copyOf(NodeId node, Other other, int group) {
    return Optional.ofNullable(other.standing)
        .map(standing -> standing.copies().get(group))
        .map(held -> new Neighbour(node, held, other.toldAtMillis));
  }

  /**
   * Surveys the others, and takes up or gives up the pulling.
   *
   * @param hinderedNow see {@link Standing#hindered}
   * @param hasTransfer whether a snapshot is on its way from the site, which no other could resume
   */
  void tick(int hinderedNow, boolean hasTransfer) {
    long nowMillis = clock.monotonicMillis();
    others.forEach((node, other) -> survey(node, other, nowMillis));
    if (isPulling
        && !hasTransfer
        && nowMillis - reachedSiteAtMillis > TRIAL_MILLIS
        && !othersThat(it -> it.hindered() <= hinderedNow).isEmpty()) {
      abstainsUntilMillis = nowMillis + TRIAL_MILLIS;
    }
    hindered = nowMillis < abstainsUntilMillis ? Standing.UNFIT : hinderedNow;
    boolean mayPull =
        nowMillis >= abstainsUntilMillis
            && (hasTransfer || othersThat(it -> it.hindered() < hindered).isEmpty());
    int rank = order.indexOf(self);
    List<NodeId> pullers = othersThat(Standing::isPulling);
    if (isPulling || !pullers.isEmpty() || !mayPull) {
      sawPullerAtMillis = nowMillis;
      isPulling &= mayPull && pullers.stream().allMatch(other -> order.indexOf(other) > rank);
    } else if (nowMillis - sawPullerAtMillis >= (rank + 1L) * TURN_MILLIS) {
      isPulling = true;
      reachedSiteAtMillis = nowMillis;
    }
  }

  private List<NodeId> othersThat(Predicate<Standing> matches) {
    return others.entrySet().stream()
        .filter(it -> Optional.ofNullable(it.getValue().standing).filter(matches).isPresent())
        .map(Map.Entry::getKey)
        .toList();
  }

  private void survey(NodeId node, Other other, long nowMillis) {
    if (other.isAsked || nowMillis - other.askedAtMillis < SURVEY_MILLIS) {
      return;
    }
    other.isAsked = true;
    other.askedAtMillis = nowMillis;
    calls.call(
        node,
        new StandbyMessage.Survey(site),
        answered -> {
          other.isAsked = false;
          other.standing = answered.answer() instanceof Standing standing ? standing : null;
          other.toldAtMillis = nowMillis;
          other.lately.headMap(nowMillis - LEVEL_MILLIS).clear();
          if (other.standing != null) {
            other.lately.put(nowMillis, other.standing);
          }
          other.answeredAtMillis = other.standing == null ? other.answeredAtMillis : nowMillis;
          onNews.run();
        });
  }
}
