package io.viewq.lab.office;

import io.viewq.client.ViewqClient;
import io.viewq.lab.office.FeedLedger.Snapshot;
import io.viewq.lab.stage.EventReader;
import io.viewq.protocol.wire.Found;
import io.viewq.protocol.wire.QueueInfo;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Search;
import io.viewq.protocol.wire.Sought;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Follows the events of the zones with one prefix, and checks that each comes once. */
public final class FeedCheck {
  private static final Duration WAIT = Duration.ofSeconds(1);
  private static final int QUEUES_PER_PAGE = 1_000;

  /**
   * What the reader found.
   *
   * @param oldestMillis the greatest age of an event when it was read, by two machines' clocks
   */
  public record Result(long events, long oldestMillis, List<String> complaints) {}

  private final ViewqClient client;
  private final EventReader reader;
  private final String zonePrefix;
  private long oldestMillis;

  /** Takes over the reader, and closes it in the end. */
  public FeedCheck(ViewqClient client, EventReader reader, String zonePrefix) {
    this.client = client;
    this.reader = reader;
    this.zonePrefix = zonePrefix;
  }

  /** Reads from the present until then, and goes on until it has caught up. */
  public Result followUntil(Instant end) throws IOException, InterruptedException {
    try (reader) {
      reader.skipToPresent(zonePrefix);
      FeedLedger ledger = new FeedLedger(snapshots());
      while (Instant.now().isBefore(end)) {
        readPage(ledger, WAIT);
      }
      ledger.endAt(snapshots());
      Set<Integer> unread = new HashSet<>(readToPresent(ledger));
      while (!unread.isEmpty()) {
        unread.retainAll(readToPresent(ledger));
      }
      return new Result(ledger.checked(), oldestMillis, ledger.complaints());
    }
  }

  /** Returns the groups that could not answer. Among hundreds, there may always be one. */
  private List<Integer> readToPresent(FeedLedger ledger) throws IOException, InterruptedException {
    EventReader.Page page;
    do {
      page = readPage(ledger, Duration.ZERO);
    } while (page.more());
    return page.unavailableGroups();
  }

  private EventReader.Page readPage(FeedLedger ledger, Duration wait)
      throws IOException, InterruptedException {
    EventReader.Page page = reader.next(wait);
    page.events().forEach(ledger::read);
    // Times have one length, so only the earliest needs parsing.
    page.events().stream()
        .map(EventReader.Event::at)
        .min(String::compareTo)
        .map(at -> Instant.parse(at).until(Instant.now()).toMillis())
        .ifPresent(age -> oldestMillis = Math.max(oldestMillis, age));
    return page;
  }

  private Map<String, Snapshot> snapshots() throws InterruptedException {
    Map<String, CompletableFuture<Reply>> replies = new HashMap<>();
    Search.Builder search =
        Search.newBuilder()
            .setSought(Sought.ALL_QUEUES)
            .setZonePrefix(zonePrefix)
            .setLimit(QUEUES_PER_PAGE);
    for (boolean hasNext = true; hasNext; ) {
      Found found = client.search(search.build()).run();
      if (found.getUnavailableGroupsCount() > 0) {
        Thread.sleep(WAIT);
        continue;
      }
      for (QueueInfo queue : found.getQueuesList()) {
        var _ =
            replies.computeIfAbsent(
                queue.getZone(), it -> client.zone(it).queues().wholeReply().start());
      }
      search.setAfter(found.getNext());
      hasNext = found.hasNext();
    }
    Map<String, Snapshot> snapshots = new HashMap<>();
    replies.forEach(
        (zone, future) -> {
          Reply reply = future.join();
          snapshots.put(zone, new Snapshot(reply.getPosition(), reply.getQueues().getQueuesList()));
        });
    return snapshots;
  }
}
