package io.viewq.node;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.viewq.api.backend.Backend;
import io.viewq.group.Clock;
import io.viewq.protocol.Limits;
import io.viewq.protocol.ZonePrefix;
import io.viewq.protocol.wire.QueueInfo;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.Search;
import io.viewq.protocol.wire.Sought;
import io.viewq.service.Caller;
import io.viewq.state.validation.ValidRequest;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;

/**
 * Reads some groups' queues for one scrape of the metrics. It asks the groups all at once, in
 * rounds, so a silent group hides no other. Of too many queues it keeps those that alerts are
 * about: first those whose tasks need a person, then the deepest of each group up to an equal
 * share, so that a crowded group hides no other, and then the deepest of all.
 */
final class QueueCensus {
  /** Each is six series, which Prometheus must store. */
  static final int MAX_QUEUES = 2_000;

  private static final int QUEUES_PER_ROUND = 4 * MAX_QUEUES;

  /** A round takes no longer, and none begins later, so the rest of the scrape is still in time. */
  static final long PATIENCE_MILLIS = 1_000;

  /** The names settle ties, so that scrapes agree whichever group answers first. */
  private static final Comparator<QueueInfo> WORST_FIRST =
      Comparator.comparingLong(QueueCensus::needingAPerson)
          .thenComparingLong(
              it -> it.getReady() + it.getDelayed() + it.getBlocked() + it.getClaimed())
          .reversed()
          .thenComparing(QueueInfo::getZone)
          .thenComparing(QueueInfo::getQueue);

  private record Found(int group, QueueInfo queue) {}

  private final int shareOfAGroup;
  private final BiConsumer<ValidRequest, Caller> router;
  private final Clock clock;
  private final long lastRoundMillis;
  private final List<Found> queues = new ArrayList<>();
  private boolean isWhole = true;

  private QueueCensus(int groups, BiConsumer<ValidRequest, Caller> router, Clock clock) {
    this.shareOfAGroup = MAX_QUEUES / Math.max(1, groups);
    this.router = router;
    this.clock = clock;
    this.lastRoundMillis = clock.monotonicMillis() + PATIENCE_MILLIS;
  }

  static CompletableFuture<Backend.Queues> of(
      List<Integer> groups,
      ZonePrefix zonePrefix,
      BiConsumer<ValidRequest, Caller> router,
      Clock clock) {
    Search all = zonePrefix.setIn(Search.newBuilder()).setSought(Sought.ALL_QUEUES).build();
    return new QueueCensus(groups.size(), router, clock)
        .round(groups.stream().map(group -> all.toBuilder().setGroup(group).build()).toList());
  }

  private CompletableFuture<Backend.Queues> round(List<Search> unread) {
    if (unread.isEmpty() || clock.monotonicMillis() > lastRoundMillis) {
      return completedFuture(
          new Backend.Queues(
              queues.stream().map(Found::queue).toList(), isWhole && unread.isEmpty()));
    }
    int share = Math.min(Math.ceilDiv(QUEUES_PER_ROUND, unread.size()), Limits.TASKS_PER_REQUEST);
    List<CompletableFuture<Reply>> replies =
        unread.stream().map(search -> ask(search.toBuilder().setLimit(share))).toList();
    // The last reply comes on a thread that orders requests, which has better things to do.
    return CompletableFuture.allOf(replies.toArray(CompletableFuture<?>[]::new))
        .thenComposeAsync(_ -> round(take(unread, replies)));
  }

  /** Returns the searches that go on. */
  private List<Search> take(List<Search> asked, List<CompletableFuture<Reply>> replies) {
    List<Search> unread = new ArrayList<>();
    for (int i = 0; i < asked.size(); i++) {
      Reply reply = replies.get(i).join();
      isWhole &= reply.hasFound();
      int group = asked.get(i).getGroup();
      reply.getFound().getQueuesList().forEach(queue -> queues.add(new Found(group, queue)));
      if (reply.getFound().hasNext()) {
        unread.add(asked.get(i).toBuilder().setAfter(reply.getFound().getNext()).build());
      }
    }
    if (queues.size() > MAX_QUEUES) {
      isWhole = false;
      dropAllButTheWorst();
    }
    return unread;
  }

  private void dropAllButTheWorst() {
    queues.sort(Comparator.comparing(Found::queue, WORST_FIRST));
    Map<Integer, Integer> seenByGroup = new HashMap<>();
    List<Found> kept = new ArrayList<>();
    List<Found> others = new ArrayList<>();
    for (Found found : queues) {
      boolean isInShare = seenByGroup.merge(found.group(), 1, Integer::sum) <= shareOfAGroup;
      (isInShare || needingAPerson(found.queue()) > 0 ? kept : others).add(found);
    }
    kept.addAll(others);
    queues.clear();
    queues.addAll(kept.subList(0, MAX_QUEUES));
  }

  private static long needingAPerson(QueueInfo queue) {
    return queue.getOverdue() + queue.getDead() + queue.getCrashLooping();
  }

  private CompletableFuture<Reply> ask(Search.Builder search) {
    CompletableFuture<Reply> answer = new CompletableFuture<>();
    router.accept(
        ValidRequest.ofNode(Request.newBuilder().setSearch(search).build()),
        new Caller() {
          @Override
          public void reply(Reply reply) {
            answer.complete(reply);
          }

          @Override
          public boolean isGone() {
            return answer.isDone();
          }
        });
    return answer.completeOnTimeout(Reply.getDefaultInstance(), PATIENCE_MILLIS, MILLISECONDS);
  }
}
