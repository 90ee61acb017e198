package io.viewq.api.feed;

import io.viewq.api.backend.RoutingRefusals;
import io.viewq.api.feed.Source.State;
import io.viewq.protocol.EncodedEvents;
import io.viewq.protocol.Limits;
import io.viewq.protocol.Replies;
import io.viewq.protocol.Requests;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.EventPage;
import io.viewq.protocol.wire.Failure;
import io.viewq.protocol.wire.FailureCause;
import io.viewq.protocol.wire.ReadEvents;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Request;
import io.viewq.service.Caller;
import io.viewq.state.events.EventRefusals;
import io.viewq.state.events.Scope;
import io.viewq.state.validation.ValidRequest;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Fills one page of the {@link ClusterFeed}, in rounds. Each round shares the room that is left
 * among the groups that may have more, and asks them all at once. While the page is empty and may
 * wait, the groups that have nothing are asked to wait, and the first event ends that.
 *
 * <p>A group's place moves only when its events go on the page. So any answer may be dropped, be
 * late or never come, and the next page asks for the same events again.
 *
 * <p>A reader's first page fixes its place in every group, or fails. So a later page always knows
 * which events the reader is owed, and no clock has to tell.
 */
final class FeedPage {
  /** A round waits this long for a group, which is longer than a failover usually takes. */
  static final long PATIENCE_MILLIS = 500;

  /** For so long a waiting reader's events are held for a group that is usually as prompt. */
  static final long PROMPT_PATIENCE_MILLIS = 8;

  /** With fewer groups, one is seldom slow, and a whole page is worth the wait. */
  private static final int MANY_GROUPS = 16;

  /** While the page waits, a group that has failed is asked again after this long. */
  static final long RETRY_MILLIS = 250;

  /** A wait ends once a group has been unavailable for so long. Another node may reach it. */
  static final long UNAVAILABLE_MILLIS = 5_000;

  /** A further round would fill the page more evenly, but take more time than a further page. */
  private static final int MOST_ROUNDS = 3;

  /** What the groups have said of the reader's token during this page. */
  private enum Token {
    UNJUDGED,
    AWAITED,
    TAKEN
  }

  private record Offer(Source source, EventPage part, long heldBytes, long firstMillis) {}

  private final ClusterFeed feed;
  private final Request request;
  private final Caller caller;
  private final Scope scope;
  private final int limit;
  private final long beganMillis;
  private final long waitEndMillis;
  private final Sources sources;
  private final Gathered gathered;

  private final ReaderPlaces places;

  /**
   * The answers of a round that has asked for more than there is room for. The oldest events go
   * first, or the nearest groups would fill every page.
   */
  private final Queue<Offer> offers =
      new PriorityQueue<>(1, Comparator.comparingLong(Offer::firstMillis));

  private boolean hasAskedForTooMany;
  private @Nullable Failure expiry;
  private Token token = Token.UNJUDGED;
  private int rounds;
  private boolean isImpatient;
  private volatile boolean isOver;

  FeedPage(ClusterFeed feed, Request request, ReaderPlaces places, Caller caller) {
    ReadEvents read = request.getReadEvents();
    this.feed = feed;
    this.request = request;
    this.caller = caller;
    this.scope = Scope.of(request);
    // A page costs a few round trips in every group, however few events it has.
    this.limit = read.hasLimit() ? read.getLimit() : Limits.EVENTS_PER_PAGE;
    this.beganMillis = feed.clock.monotonicMillis();
    this.waitEndMillis = beganMillis + read.getWaitMs();
    this.gathered = new Gathered(feed.memory);
    this.places = places;
    this.sources = new Sources(feed.map, feed.clock, scope, places);
  }

  void begin() {
    if (places.dropGroupsOfOtherCluster(feed.map)) {
      expiry = EventRefusals.LOST;
    }
    sources.choose();
    meetAdoptedSites();
    sources.stream().filter(source -> source.state == State.BEHIND).forEach(this::takeLatePart);
    if (waitEndMillis > beganMillis && sources.size() >= MANY_GROUPS) {
      feed.timer.after(PROMPT_PATIENCE_MILLIS, this::losePatience);
    }
    beginRound();
    advance();
  }

  /** See {@link Sources#addNewGroups}. */
  void addNewGroups() {
    sources.addNewGroups();
    meetAdoptedSites();
  }

  private void meetAdoptedSites() {
    if (sources.meetAdoptedSites()) {
      expiry = EventRefusals.LOST;
    }
  }

  void tick() {
    if (caller.isGone()) {
      end(RoutingRefusals.NO_QUORUM); // Any reply frees the request's room.

      return;
    }
    long nowMillis = feed.clock.monotonicMillis();
    boolean isLongUnavailable =
        nowMillis >= beganMillis + UNAVAILABLE_MILLIS && !sources.groupsInDoubt().isEmpty();
    for (Source source : sources) {
      if (source.state != State.FAILED && source.state != State.ASKED) {
        source.wellMillis = nowMillis;
      }
      isLongUnavailable |= nowMillis >= source.wellMillis + UNAVAILABLE_MILLIS;
      if (source.state == State.FAILED
          && mayWait()
          && nowMillis >= source.sinceMillis + RETRY_MILLIS) {
        askAgain(source);
      } else if (isLate(source)) {
        feed.noteFailed(source.group);
        sources.passOverIfLeft(source);
      }
    }
    if (isLongUnavailable && mayWait()) {
      end(page(sources.groupsInDoubt()));
    } else {
      advance();
    }
  }

  private void askAgain(Source failed) {
    if (!takeLatePart(failed)) {
      ask(failed, share(), 0);
    }
  }

  /** Returns whether an earlier page has asked the group for the same events. */
  private boolean takeLatePart(Source source) {
    LateParts.Late late = feed.lateParts.take(requestFor(source));
    if (late == null) {
      return false;
    }
    source.sinceMillis = feed.clock.monotonicMillis();
    if (late.part() == null) {
      source.state = State.FAILED;
    } else if (gathered.count() + late.part().getEncodedEventsCount() > limit) {
      gathered.giveBack(late.heldBytes());
      return false;
    } else {
      confirmToken(source.group);
      take(source, late.part().toBuilder().setMore(true).build(), late.heldBytes());
    }
    return true;
  }

  /**
   * The token may have been revoked since a late part was read, and this node may not know. A
   * revocation that has succeeded is in every group, so any group's answer will do.
   */
  private void confirmToken(int group) {
    if (request.hasBearer() && token == Token.UNJUDGED) {
      token = Token.AWAITED;
      Request read = Requests.smallestReadOf(group).setBearer(request.getBearer()).build();
      feed.router.accept(ValidRequest.ofNode(read), new TokenVerdict());
    }
  }

  private void hearOfToken(Reply reply) {
    if (!reply.hasFailure()) {
      token = Token.TAKEN;
      advance();
    } else if (!isOver && token == Token.AWAITED) {
      end(reply);
    }
  }

  private void hear(Source source, Request asked, Reply answer, long heldBytes) {
    Reply reply = places.has(source.group) ? answer : withoutExpiry(answer);
    boolean hasFailed = Replies.asksForRetry(reply.getFailure().getCode());
    if (hasFailed || isLate(source)) {
      feed.noteFailed(source.group);
    } else {
      feed.noteAnswered(source.group);
      if (feed.clock.monotonicMillis() < source.sinceMillis + PROMPT_PATIENCE_MILLIS) {
        feed.notePrompt(source.group);
      }
    }
    if (isOver) {
      gathered.giveBack(heldBytes);
      feed.lateParts.arrive(asked, reply.getEvents());
      return;
    }
    source.sinceMillis = feed.clock.monotonicMillis();
    if (hasFailed) {
      sources.passOverIfLeft(source);
    } else {
      token = Token.TAKEN; // If it was refused, the page ends here.
      sources.noteAnswer(source, reply);
    }
    if (source.state == State.PASSED_OVER) {
      gathered.giveBack(heldBytes);
    } else if (source.isAskedForPlace && reply.hasEvents()) {
      gathered.giveBack(heldBytes);
      places.placeBy(source.group, reply.getEvents());
      source.isAskedForPlace = false;
      source.state = State.BEHIND_PARENT;
    } else if (hasAskedForTooMany && reply.getEvents().getEncodedEventsCount() > 0) {
      source.state = State.OFFERED;
      long firstMillis = EncodedEvents.atMillisOf(reply.getEvents().getEncodedEvents(0));
      offers.add(new Offer(source, reply.getEvents(), heldBytes, firstMillis));
    } else if (reply.hasEvents()) {
      take(source, reply.getEvents(), heldBytes);
    } else if (reply.getFailure().getCode() == ErrorCode.EVENTS_EXPIRED) {
      noteGone(source, reply.getFailure());
    } else if (hasFailed && places.has(source.group)) {
      source.state = State.FAILED;
    } else {
      end(hasFailed ? cannotBegin(source, reply) : reply.toBuilder().clearGivenAway().build());
      return;
    }
    advance();
  }

  /** A new reader has missed nothing, and begins behind what is gone. */
  private static Reply withoutExpiry(Reply reply) {
    if (reply.getFailure().getCode() != ErrorCode.EVENTS_EXPIRED) {
      return reply;
    }
    String next = reply.getFailure().getNext();
    EventPage.Builder empty = EventPage.newBuilder().setStart(next).setNext(next).setMore(true);
    return reply.toBuilder().setEvents(empty).build();
  }

  /**
   * An expiry takes the other groups back to where the page began. If this page has only just
   * passed the group's split, that would begin the child before its parent has been read. So the
   * reader gets the page, and the expiry with the next.
   */
  private void noteGone(Source source, Failure gone) {
    if (places.in(source.group).isFinished() && gone.getCause() == FailureCause.EVENTS_DROPPED) {
      places.moveTo(source.group, gone.getNext());
      source.state = State.LEVEL;
    } else if (sources.mayBeNeedless(source)) {
      source.state = State.PASSED_OVER;
    } else if (source.mergedWith != source.group && gathered.count() > 0) {
      source.state = State.BEHIND;
      rounds = MOST_ROUNDS;
    } else {
      expiry = gone;
      places.noteGone(source.group, gone.getNext());
      source.state = State.LEVEL;
    }
  }

  private void take(Source source, EventPage part, long heldBytes) {
    if (!places.has(source.group)) {
      places.placeBy(source.group, part);
      places.begin(source.group);
      if (source.mergedWith == source.group) { // An expiry then undoes no passing of its split.
        places.update(source.group, it -> it.withBegun(true));
      }
    }
    if (heldBytes == Gathered.NO_ROOM || gathered.count() + part.getEncodedEventsCount() > limit) {
      gathered.giveBack(heldBytes);
      source.state = State.BEHIND;
      rounds = MOST_ROUNDS;
      return;
    }
    source.events += part.getEncodedEventsCount();
    gathered.add(source.mergedWith, part.getEncodedEventsList(), heldBytes);
    places.moveTo(source.group, part.getNext());
    source.state = part.getMore() ? State.BEHIND : State.LEVEL;
    source.childrenPassed = part.getChildren();
    source.splitCursors = part.getSplitCursorsList();
    sources.beginChildrenOf(source);
  }

  private void advance() {
    if (isOver || token == Token.AWAITED) {
      return;
    }
    if (sources.dropUndoneGroups()) {
      expiry = EventRefusals.LOST;
    }
    if (!offers.isEmpty() && sources.stream().noneMatch(this::isAwaited)) {
      takeOffers();
    }
    boolean isRoundOver = sources.stream().noneMatch(this::isAwaited);
    if (mayWait()) {
      for (Source source : sources) {
        if (source.state == State.LEVEL) {
          ask(source, share(), waitEndMillis - feed.clock.monotonicMillis());
        } else if (source.state == State.BEHIND) {
          ask(source, share(), 0); // A page may end without a group that waits, and say no more.
        }
      }
    } else if (isRoundOver) {
      endRound();
    } else if (isImpatient
        && gathered.count() > 0
        && offers.isEmpty()
        && expiry == null
        && !sources.hasUnmapped()) {
      endWithoutSlowGroups();
    }
  }

  private boolean hasEvents() {
    return gathered.count() > 0 || !offers.isEmpty();
  }

  private void takeOffers() {
    for (Offer offer; (offer = offers.poll()) != null; ) {
      take(offer.source(), offer.part(), offer.heldBytes());
    }
  }

  private void endRound() {
    if (expiry != null) {
      end(expired(expiry));
      return;
    }
    boolean awaitsMap = sources.awaitsMap();
    SortedSet<Integer> inDoubt = sources.groupsInDoubt();
    addNewGroups();
    if (expiry != null) {
      end(expired(expiry));
    } else if (!beginRound() && !askForPlaces() && !awaitsMap) {
      end(page(inDoubt));
    }
  }

  /**
   * Of many groups, one or another is often held up for a moment. The next page asks it again. One
   * that stays slow, or is far away, soon stops counting as prompt, and is then waited for.
   */
  private void endWithoutSlowGroups() {
    List<Source> slow = sources.stream().filter(this::isAwaited).toList();
    if (!sources.awaitsMap()
        && sources.areAllPlaced()
        && slow.stream().allMatch(it -> feed.isUsuallyPrompt(it.group))) {
      slow.forEach(source -> source.state = State.BEHIND);
      end(page(sources.groupsInDoubt()));
    }
  }

  private void losePatience() {
    isImpatient = true;
    advance();
  }

  /** Whether the page is to wait for its first event. */
  private boolean mayWait() {
    return !hasEvents()
        && expiry == null
        && sources.areAllPlaced()
        && feed.clock.monotonicMillis() < waitEndMillis;
  }

  private boolean isAwaited(Source source) {
    if (source.state == State.WAITING) {
      // An empty page says that nothing has happened, which only the group can tell.
      return !hasEvents() && expiry == null && !isLate(source);
    }
    return source.state == State.ASKED
        && (!places.has(source.group)
            || !(isLate(source) || (hasEvents() && feed.isLaggard(source.group))));
  }

  private boolean isLate(Source source) {
    long dueMillis = source.state == State.WAITING ? waitEndMillis : source.sinceMillis;
    return (source.state == State.ASKED || source.state == State.WAITING)
        && feed.clock.monotonicMillis() >= dueMillis + PATIENCE_MILLIS;
  }

  /** Asks the groups that a reader's first page has not read. Returns whether there are any. */
  private boolean askForPlaces() {
    List<Source> unplaced = sources.areAllPlaced() ? List.of() : sources.toAskForPlaces();
    for (Source source : unplaced) {
      source.isAskedForPlace = source.state == State.BEHIND_PARENT;
      ask(source, 1, 0);
    }
    return !unplaced.isEmpty();
  }

  private static Reply cannotBegin(Source source, Reply failed) {
    String message =
        "A feed begins only when all its groups answer, and group %s did not. %s"
            .formatted(source.group, failed.getFailure().getMessage());
    return Reply.newBuilder()
        .setFailure(failed.getFailure().toBuilder().setMessage(message))
        .build();
  }

  /** Returns whether it has asked any group. */
  private boolean beginRound() {
    List<Source> behind = sources.stream().filter(source -> source.state == State.BEHIND).toList();
    int room = limit - gathered.count();
    // After an empty page that left new children unasked, the next would be just the same.
    boolean hasRoom = room == limit || (room >= behind.size() && 8 * room > limit);
    boolean isWorthIt = rounds == 0 || (rounds < MOST_ROUNDS && hasRoom);
    if (behind.isEmpty() || !isWorthIt) {
      return false;
    }
    rounds++;
    // Half of the room goes by what each group gave last time, so a busy one needs no second round.
    long usual = behind.stream().mapToLong(source -> feed.lastCountOf(source.group)).sum();
    int asked = 0;
    for (Source source : behind) {
      long even = room / behind.size();
      long weighted = usual == 0 ? even : (long) room * feed.lastCountOf(source.group) / usual;
      int most = Math.clamp((even + weighted) / 2, 1, limit);
      asked += most;
      ask(source, most, 0);
    }
    hasAskedForTooMany = asked > room;
    return true;
  }

  private int share() {
    return Math.max(1, limit / sources.size());
  }

  private void ask(Source source, int most, long waitMillis) {
    Request base = requestFor(source);
    ReadEvents.Builder read = base.getReadEvents().toBuilder();
    read.setLimit(most).setWaitMs(Math.clamp(waitMillis, 0, Limits.WAIT_MILLIS));
    read.setChildren(source.childrenPassed);
    read.setWantsSplitCursors(sources.wantsSplitCursorsOf(source));
    source.state = read.getWaitMs() > 0 ? State.WAITING : State.ASKED;
    source.sinceMillis = feed.clock.monotonicMillis();
    feed.router.accept(
        ValidRequest.ofNode(base.toBuilder().setReadEvents(read).build()),
        new Part(source, base, read.getWaitMs() > 0));
  }

  /** Returns the request for a group's next events, without what differs from page to page. */
  private Request requestFor(Source source) {
    return request.toBuilder().clearId().setReadEvents(places.readOf(source.group)).build();
  }

  private Reply page(Set<Integer> inDoubt) {
    SortedSet<Integer> unavailable = new TreeSet<>(inDoubt);
    EventPage.Builder page =
        EventPage.newBuilder().addAllEncodedEvents(gathered.inOrderOfTime()).setNext(places.next());
    for (Source source : sources) {
      if (source.state == State.BEHIND) {
        page.setMore(true);
      } else if (source.state == State.FAILED || source.state == State.ASKED || isLate(source)) {
        unavailable.add(source.group);
      }
    }
    return Reply.newBuilder().setEvents(page.addAllUnavailableGroups(unavailable)).build();
  }

  private Reply expired(Failure ofGroup) {
    Failure.Builder failure = ofGroup.toBuilder();
    return Reply.newBuilder().setFailure(failure.setNext(places.nextAfterExpiry())).build();
  }

  private void end(Reply reply) {
    isOver = true;
    feed.forget(this);
    gathered.clear();
    offers.forEach(offer -> gathered.giveBack(offer.heldBytes()));
    offers.clear();
    for (Source source : sources) {
      feed.noteCount(source.group, source.events);
      if (source.state == State.ASKED && places.has(source.group)) {
        feed.lateParts.expect(requestFor(source));
      }
    }
    // A part that is still under way keeps this page in memory, which is no longer charged.
    sources.clear();
    places.clear();
    caller.reply(reply);
  }

  private final class TokenVerdict implements Caller {
    @Override
    public void reply(Reply reply) {
      feed.loop.execute(() -> hearOfToken(reply));
    }

    @Override
    public boolean isGone() {
      return isOver;
    }
  }

  /** Waits for one group's answer. Any thread may call it. */
  private final class Part implements Caller {
    private final Source source;
    private final Request asked;
    private final boolean waits;

    Part(Source source, Request asked, boolean waits) {
      this.asked = asked;
      this.source = source;
      this.waits = waits;
    }

    @Override
    public void reply(Reply answer) {
      Reply reply = EncodedEvents.encoded(answer);
      long heldBytes = isOver ? 0 : gathered.reserve(reply.getEvents());
      Reply kept =
          heldBytes == Gathered.NO_ROOM && reply.hasEvents()
              ? reply.toBuilder()
                  .setEvents(reply.getEvents().toBuilder().clearEncodedEvents())
                  .build()
              : reply;
      feed.loop.execute(() -> hear(source, asked, kept, heldBytes));
    }

    /** An answer that comes after the page has ended serves the next one. */
    @Override
    public boolean isGone() {
      return isOver && waits;
    }
  }
}
