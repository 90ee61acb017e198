package io.viewq.lab.traffic;

import com.google.protobuf.ByteString;
import io.viewq.client.ViewqClient;
import io.viewq.lab.history.Entry.Exchange;
import io.viewq.protocol.wire.Cancel;
import io.viewq.protocol.wire.Claim;
import io.viewq.protocol.wire.ClaimedTask;
import io.viewq.protocol.wire.Complete;
import io.viewq.protocol.wire.Completion;
import io.viewq.protocol.wire.Enqueue;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.Event;
import io.viewq.protocol.wire.Event.Kind;
import io.viewq.protocol.wire.EventPage;
import io.viewq.protocol.wire.GetTag;
import io.viewq.protocol.wire.NewTask;
import io.viewq.protocol.wire.OpenSession;
import io.viewq.protocol.wire.ReadEvents;
import io.viewq.protocol.wire.Recalled;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.TagInfo;
import io.viewq.protocol.wire.Update;
import io.viewq.protocol.wire.Where;
import io.viewq.protocol.wire.Write;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;

/**
 * Updates and recalls one wave after another, each large enough to take several entries. The
 * audit's model knows only operations of one entry, so this has a zone to itself and checks its own
 * answers. The audit still checks their positions and retries.
 */
public final class LargeWaves {
  private static final String ZONE_PREFIX = "large-waves-";
  private static final int TASKS = 1_000;
  private static final int HELD = 10;
  private static final long PAUSE_NANOS = 300_000_000;

  /** An outage has outlasted the retry window, so the wave's state is not known. */
  private static final class Expired extends Exception {
    private static final long serialVersionUID = 1;
  }

  final String zone;
  private final Wire wire;
  private final ViewqClient client;
  private final SplittableRandom dice;
  private final ReadEvents.Builder feed = ReadEvents.newBuilder();
  private String session = "";
  private long lastSeq;

  LargeWaves(Wire wire, String run, SplittableRandom dice) {
    this.zone = ZONE_PREFIX + run + 1;
    this.wire = wire;
    this.client = wire.newClient();
    this.dice = dice;
  }

  public static boolean isOwnZone(String zone) {
    return zone.startsWith(ZONE_PREFIX);
  }

  void run(DeviceThreads crew) throws InterruptedException {
    for (int wave = 1; crew.awaitTime(crew.nowNanos() + PAUSE_NANOS); wave++) {
      try {
        play("wave-" + wave, crew);
      } catch (Expired _) {
        // The next wave has a session, a queue and a tag of its own.
      }
    }
  }

  private void play(String name, DeviceThreads crew) throws InterruptedException, Expired {
    Request opening =
        request().setOpenSession(OpenSession.newBuilder().setWorker(name).setKey(name)).build();
    session = ask(opening).getSessionOpened().getSession();
    lastSeq = 0;
    Enqueue.Builder enqueue = Enqueue.newBuilder().setQueue(name);
    for (int i = 0; i < TASKS; i++) {
      enqueue.addTasks(NewTask.newBuilder().setTag(name).setPayload(ByteString.copyFromUtf8("0")));
    }
    ask(number(Write.newBuilder().setEnqueue(enqueue)));
    Claim claim = Claim.newBuilder().addQueues(name).setMax(HELD).setLeaseMs(3_600_000).build();
    List<ClaimedTask> held =
        ask(number(Write.newBuilder().setClaim(claim))).getClaims().getTasksList();

    boolean wasUpdated = updateAndRecall(name, claim, crew);

    Complete.Builder all = Complete.newBuilder();
    held.forEach(
        it -> all.addTasks(Completion.newBuilder().setTask(it.getId()).setToken(it.getToken())));
    require(name, ask(number(Write.newBuilder().setComplete(all))).getCompleted().getCount(), HELD);
    require(
        name,
        countHistories(name),
        Map.of(
            List.of(Kind.ENQUEUED, Kind.CLAIMED, Kind.CANCEL_REQUESTED, Kind.COMPLETED),
            HELD,
            wasUpdated
                ? List.of(Kind.ENQUEUED, Kind.UPDATED, Kind.CANCELLED)
                : List.of(Kind.ENQUEUED, Kind.CANCELLED),
            TASKS - HELD));
  }

  /** Sends both at once, and returns whether the update came first. */
  private boolean updateAndRecall(String name, Claim claim, DeviceThreads crew)
      throws InterruptedException, Expired {
    Where wave = Where.newBuilder().setTag(name).build();
    Request update =
        number(Write.newBuilder().setUpdate(Update.newBuilder().setWhere(wave).setPriority(1)));
    Request recall = number(Write.newBuilder().setCancel(Cancel.newBuilder().setWhere(wave)));
    CompletableFuture<Exchange> updated = start(update, crew);
    CompletableFuture<Exchange> recalled = start(recall, crew);

    TagInfo.Builder counts = TagInfo.newBuilder().setTag(name).setClaimed(HELD);
    TagInfo before = counts.clone().setReady(TASKS - HELD).build();
    TagInfo after = counts.setCancelled(TASKS - HELD).build();
    for (TagInfo seen = before; !seen.equals(after); ) {
      boolean wasAnswered = recalled.isDone() && replyOf(recalled.join()).getPosition() > 0;
      seen = ask(request().setGetTag(GetTag.newBuilder().setTag(name)).build()).getTag();
      require(name, seen, wasAnswered || !seen.equals(before) ? after : before);
    }
    require(
        name,
        ask(number(Write.newBuilder().setClaim(claim))).getClaims().getTasksList(),
        List.of());

    require(
        name,
        replyOf(Wire.await(recalled)).getRecalled(),
        Recalled.newBuilder().setCancelled(TASKS - HELD).setCancelRequested(HELD).build());
    long count = replyOf(Wire.await(updated)).getUpdated();
    require(name, count, count == 0 ? 0L : TASKS - HELD);
    return count > 0;
  }

  /** Returns how many of the wave's tasks have had each sequence of events. */
  private Map<List<Kind>, Integer> countHistories(String name) throws InterruptedException {
    Map<String, List<Kind>> byTask = new HashMap<>();
    EventPage page;
    do {
      page = wire.ask(client, 0, request().setReadEvents(feed).build()).reply().getEvents();
      feed.setAfter(page.getNext());
      for (Event event : page.getEventsList()) {
        if (event.getTag().equals(name)) {
          byTask.computeIfAbsent(event.getTask(), _ -> new ArrayList<>()).add(event.getKind());
        }
      }
    } while (page.getMore());
    Map<List<Kind>, Integer> counts = new HashMap<>();
    byTask.values().forEach(kinds -> counts.merge(kinds, 1, Integer::sum));
    return counts;
  }

  private CompletableFuture<Exchange> start(Request request, DeviceThreads crew) {
    CompletableFuture<Exchange> answer = new CompletableFuture<>();
    int node = anyNode();
    crew.start(() -> answer.complete(wire.insist(node, request)));
    return answer;
  }

  private Reply ask(Request request) throws InterruptedException, Expired {
    return replyOf(wire.insist(anyNode(), request));
  }

  private Reply replyOf(Exchange exchange) throws Expired {
    ErrorCode code = exchange.reply().getFailure().getCode();
    if (Set.of(ErrorCode.OPERATION_EXPIRED, ErrorCode.SESSION_EXPIRED).contains(code)) {
      throw new Expired();
    }
    require("a request", code, ErrorCode.ERROR_CODE_UNSPECIFIED);
    return exchange.reply();
  }

  private void require(String subject, Object actual, Object expected) {
    if (!actual.equals(expected)) {
      throw new IllegalStateException(
          "in %s, %s gave %s, not %s".formatted(zone, subject, actual, expected));
    }
  }

  private Request number(Write.Builder write) {
    return request().setWrite(write.setSession(session).setSeq(++lastSeq)).build();
  }

  private Request.Builder request() {
    return Request.newBuilder().setZone(zone);
  }

  private int anyNode() {
    return 1 + dice.nextInt(wire.nodes());
  }
}
