package io.viewq.api.feed;

import io.viewq.api.gather.NodeMap;
import io.viewq.group.Clock;
import io.viewq.loop.SharedBudget;
import io.viewq.protocol.ZonePrefix;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Request;
import io.viewq.service.Caller;
import io.viewq.state.events.EventRefusals;
import io.viewq.state.events.Scope;
import io.viewq.state.validation.ValidRequest;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;

/**
 * Answers reads of the events of all zones with a prefix, each with a {@link FeedPage}. All but
 * {@link #read} runs on its loop.
 *
 * <p>A page waits for every group, so that a distant one is not crowded out by nearer ones. But a
 * group that is out of reach must delay only its own events. So for a while after one has failed
 * any page, the pages that have other events ask it without waiting for it, and a later page takes
 * its answer from the {@link LateParts}.
 */
public final class ClusterFeed {
  /** How often {@link #tick} is to be called. */
  public static final int TICK_MILLIS = 50;

  /** A group stays a laggard for this long after it last failed a page, unless it answers. */
  private static final long LAGGARD_MILLIS = 2_000;

  /** A group counts as usually prompt for this long after a prompt answer. */
  private static final long PROMPT_MILLIS = 250;

  /** Runs a task on the loop, after a delay. */
  public interface Timer {
    void after(long delayMillis, Runnable task);
  }

  final BiConsumer<ValidRequest, Caller> router;
  final SharedBudget memory;
  final Clock clock;
  final Executor loop;
  final Timer timer;
  final LateParts lateParts;
  final NodeMap map;

  private final Set<FeedPage> pages = new LinkedHashSet<>();
  private final Map<Integer, Long> failedAtMillis = new HashMap<>();
  private final Map<Integer, Integer> lastCounts = new HashMap<>();
  private final Map<Integer, Long> promptAtMillis = new HashMap<>();
  private int knownGroups;

  /**
   * Takes what it shares with the rest of the node.
   *
   * @param memory for the events of all pages that wait for another group
   */
  public ClusterFeed(
      NodeMap map,
      BiConsumer<ValidRequest, Caller> router,
      SharedBudget memory,
      Clock clock,
      Executor loop,
      Timer timer) {
    this.map = map;
    this.router = router;
    this.memory = memory;
    this.clock = clock;
    this.loop = loop;
    this.timer = timer;
    this.lateParts = new LateParts(memory, clock);
  }

  /** Whether it is a request for this, rather than for one zone's group. */
  public static boolean takes(Request request) {
    return request.hasReadEvents() && request.getZone().isEmpty();
  }

  /** For any thread. */
  public void read(Request request, Caller caller) {
    loop.execute(
        () -> {
          ReaderPlaces places = ReaderPlaces.of(Scope.of(request), request.getReadEvents());
          if (places == null) {
            caller.reply(Reply.newBuilder().setFailure(EventRefusals.BAD_CURSOR).build());
            return;
          }
          FeedPage page = new FeedPage(this, request, places, caller);
          pages.add(page);
          page.begin();
        });
  }

  void forget(FeedPage page) {
    pages.remove(page);
  }

  void noteCount(int group, int events) {
    lastCounts.put(group, events);
  }

  /** Returns how many events the group had on the last page that asked it, of any reader. */
  int lastCountOf(int group) {
    return lastCounts.getOrDefault(group, 0);
  }

  void noteFailed(int group) {
    failedAtMillis.put(group, clock.monotonicMillis());
  }

  void noteAnswered(int group) {
    failedAtMillis.remove(group);
  }

  void notePrompt(int group) {
    promptAtMillis.put(group, clock.monotonicMillis());
  }

  boolean isUsuallyPrompt(int group) {
    Long millis = promptAtMillis.get(group);
    return millis != null && clock.monotonicMillis() - millis < PROMPT_MILLIS;
  }

  boolean isLaggard(int group) {
    Long millis = failedAtMillis.get(group);
    return millis != null && clock.monotonicMillis() - millis < LAGGARD_MILLIS;
  }

  /** Runs the pages' timers. */
  public void tick() {
    int groups = pages.isEmpty() ? knownGroups : map.groupsWithPrefix(ZonePrefix.of("")).size();
    if (groups != knownGroups) {
      knownGroups = groups;
      pages.forEach(FeedPage::addNewGroups);
    }
    List.copyOf(pages).forEach(FeedPage::tick);
    lateParts.dropOld();
  }
}
