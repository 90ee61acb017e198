package io.viewq.client.engine;

import io.viewq.client.io.EventLoop;
import io.viewq.client.io.Frame;
import io.viewq.protocol.Limits;
import io.viewq.protocol.Replies;
import io.viewq.protocol.Requests;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.Resolve;
import io.viewq.protocol.wire.Write;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One request, from its start to its answer, through all the copies of it that are sent. A result
 * for any copy ends it, but a refusal that asks for a retry counts only if it is of the latest.
 */
public final class Exchange {
  /** Hears how an exchange ended. */
  public interface Listener {
    /** The reply is final, though it may be a failure, and then nothing was applied. */
    void onReply(Reply reply);

    /** The refusal ended the exchange, but the operation may have been applied. */
    void onOutcomeUnknown(Reply refusal);

    void onNoAnswer(String cause);

    /** Returns the operation under a new ID, or null if anyone else knows its present one. */
    default @Nullable Request renumber() {
      return null;
    }

    /** Whether an opening may supersede the worker's session of that generation. */
    default boolean mayReplace(long generation) {
      return true;
    }
  }

  /** What the exchange is waiting for. */
  enum State {
    /** For its predecessor in the session to be sent or decided. */
    HELD,
    /** For {@link #restUntil}. */
    RESTING,
    /** For an answer to its {@link #copy}. */
    SENT,
    /** For the other copies' answers, until {@link #restUntil}, since one was refused for good. */
    REFUSED,
    /** For its turn to take a new number, since its own expired without having been used. */
    EXPIRED,
    /** For the other nodes' answers to its {@link #canvass}. */
    CANVASSING
  }

  // A copy's ID on the wire is its exchange's number followed by this many bits that count copies.
  private static final int COPY_BITS = 12;
  private static final int COPY_MASK = (1 << COPY_BITS) - 1;

  static final Reply NAME_TAKEN =
      Replies.failure(
          ErrorCode.SESSION_SUPERSEDED,
          "Another process has taken the worker's name since its session expired.");

  private Request request;
  // For the first copy. Later ones are rare, and not worth keeping the bytes for.
  private @Nullable Frame encoded;
  private @Nullable Listener listener;
  private long number;
  private long startedAt;
  private long askedAt;
  private int copies;
  private int outdatedCopies;
  private @Nullable Route countedOn;
  // What an opening replaces. A worker without a session needs no round trip to find that out.
  private long generation;

  private @Nullable Set<Link> hedgedFrom;
  private @Nullable Copy kept;
  private @Nullable GrantCheck check;

  /** Why the request cannot be sent at all, if it cannot. */
  final @Nullable Reply defect;

  final Fate fate;
  final LateGrants lateGrants = new LateGrants();
  State state = State.HELD;
  long deadline = EventLoop.NEVER;
  long restUntil;
  @Nullable Copy copy;
  int hedges;
  int refusals;
  @Nullable Canvass canvass;
  @Nullable String lastRefusal;
  @Nullable Reply finalRefusal;
  // Whether its latest copy was refused by a node that cannot serve the group, as another may.
  boolean isTurnedAway;

  // Neighbours in the session's order, among its undecided operations.
  @Nullable Exchange predecessor;
  @Nullable Exchange successor;
  SessionOrder.@Nullable Line line;
  // Whether an earlier run of the operation has been in the line, and so may have decided it.
  boolean isRerun;
  // Whether it has ever waited behind another operation.
  boolean wasHeld;
  // Whether a number between its predecessor's and its own was taken outside the line.
  boolean followsGap;

  public Exchange(Request request, Fate fate, Listener listener) {
    this(new Frame(request), fate, listener);
  }

  public Exchange(Frame frame, Fate fate, Listener listener) {
    this.request = frame.request();
    this.fate = fate;
    this.encoded = frame;
    this.defect = defectOf(frame);
    this.listener = listener;
  }

  private static @Nullable Reply defectOf(Frame frame) {
    // A node may answer such a frame by closing the connection, and it would be resent for ever.
    if (frame.requestBytes() > Limits.REQUEST_BYTES) {
      return Replies.failure(
          ErrorCode.TOO_LARGE,
          "A request may have " + Limits.REQUEST_BYTES + " bytes at most. Split it up.");
    }
    return frame.isFaithful() ? null : brokenText();
  }

  /** Returns the refusal of text that UTF-8 cannot hold. */
  public static Reply brokenText() {
    return Replies.failure(
        ErrorCode.INVALID_REQUEST,
        "Some text has half of a surrogate pair. Cut strings between whole characters.");
  }

  /** Returns the request that rules an operation out, if it has not happened. */
  public static Request resolving(Request operation) {
    Write write = operation.getWrite();
    return operation.toBuilder()
        .setResolve(Resolve.newBuilder().setSession(write.getSession()).setSeq(write.getSeq()))
        .build();
  }

  static long numberOf(Reply reply) {
    return reply.getId() >>> COPY_BITS;
  }

  void begin(long number) {
    this.number = number;
    this.startedAt = EventLoop.now();
    this.askedAt = startedAt;
  }

  long number() {
    return number;
  }

  long startedAt() {
    return startedAt;
  }

  /** Returns when the first of the copies that are not outdated was sent, at the earliest. */
  long askedAt() {
    return askedAt;
  }

  Request request() {
    return request;
  }

  long seq() {
    return request.hasResolve() ? request.getResolve().getSeq() : request.getWrite().getSeq();
  }

  boolean waits() {
    return Requests.waitMillis(request) != 0;
  }

  /** Whether it has a place in its session's order. */
  boolean isOrdered() {
    return Requests.isOperation(request) && !waits();
  }

  Frame nextCopy() {
    long copyNumber = copies++ & COPY_MASK;
    Request next = updatedRequest();
    Frame frame = encoded != null && encoded.request().equals(next) ? encoded : new Frame(next);
    encoded = null;
    return frame.withId(number << COPY_BITS | copyNumber);
  }

  /** Returns the request with what is left of the wait, and what it now follows or replaces. */
  private Request updatedRequest() {
    if (check != null) {
      return check.question();
    }
    if (seeksGeneration()) {
      return request.toBuilder()
          .setOpenSession(request.getOpenSession().toBuilder().setReplaces(generation))
          .build();
    }
    if (copies > 1 && request.hasReadEvents()) {
      long leftMillis = Requests.waitMillis(request) - (EventLoop.now() - startedAt);
      return Requests.withWait(request, (int) Math.max(0, leftMillis));
    }
    Write write = request.getWrite();
    long after = predecessor == null ? 0 : predecessor.seq();
    // The first copy keeps the caller's wait, even an invalid one, for the node to judge.
    if (copies > 1 && waits()) {
      long leftMillis = write.getWaitMs() - (EventLoop.now() - startedAt);
      return with(write.toBuilder().setWaitMs((int) Math.max(0, leftMillis)).setAfter(after));
    }
    return request.hasWrite() && after != write.getAfter()
        ? with(write.toBuilder().setAfter(after).setAfterApplied(true))
        : request;
  }

  private Request with(Write.Builder write) {
    return request.toBuilder().setWrite(write).build();
  }

  /** Whether it is an opening whose caller has left it to the client to say what it replaces. */
  boolean seeksGeneration() {
    return request.hasOpenSession() && !request.getOpenSession().hasReplaces();
  }

  /** Whether it is an opening, and the reply names a session that it must leave alone. */
  boolean yieldsAfter(Reply reply) {
    return reply.getFailure().hasGeneration()
        && listener != null
        && !listener.mayReplace(reply.getFailure().getGeneration());
  }

  /** Has later copies replace that generation, and returns whether that is a change. */
  boolean replace(long newest) {
    boolean isNews = generation != newest;
    generation = newest;
    return isNews;
  }

  /** Whether a late answer can be checked by a read without payloads. */
  boolean hasSmallCheck() {
    return GrantCheck.suits(request);
  }

  /** From now on, only a later copy's answer is recent enough. */
  void askAgain() {
    outdatedCopies = copies;
    askedAt = EventLoop.now();
    hedges = 0;
    check = null;
  }

  void beginCheck(Reply late) {
    askAgain();
    if (hasSmallCheck()) {
      check = new GrantCheck(request, late);
    }
  }

  /** Returns the caller's answer, given that to a copy which is not outdated, if that is enough. */
  @Nullable Reply answerFrom(Reply reply) {
    return check == null ? reply : check.update(reply);
  }

  boolean isOutdated(Reply reply) {
    long copiesSince = (copies - 1 - reply.getId()) & COPY_MASK;
    return copiesSince >= copies - outdatedCopies;
  }

  void setCopy(Copy latest) {
    fate.onSent(latest);
    copy = latest;
    countOn(isOrdered() ? latest.route : null);
  }

  /** A claim goes on waiting at the late node too, which may be the healthier of the two. */
  void onHedgeFrom(Copy lateCopy) {
    if (kept != null && !kept.equals(lateCopy)) {
      kept.abandon();
    }
    kept = lateCopy;
    Link late = lateCopy.link;
    // A machine that takes no connection says nothing of how long answers take.
    hedges += late.isUnreachable() ? 0 : 1;
    hedgedFrom = hedgedFrom == null ? new HashSet<>() : hedgedFrom;
    hedgedFrom.add(late);
  }

  /** Ends the latest copy's wait, unless a hedge keeps it. */
  void abandonLatestCopy() {
    if (copy != null && !copy.equals(kept)) {
      copy.abandon();
    }
  }

  /** Ends the waits of all copies, but for one that the reply with that ID has ended. */
  void abandonCopiesExcept(long answeredId) {
    for (Copy waiting : new Copy[] {kept, copy}) {
      if (waiting != null && waiting.id != answeredId) {
        waiting.abandon();
      }
    }
    kept = null;
  }

  /** Notes that the operation has its result, so that no other copy's answer matters. */
  void onDecided() {
    // A node looks only a short way ahead, which is of no use to a pipeline.
    if (kept != null && successor == null) {
      kept.callOffIfUnheard();
    }
  }

  boolean wasHedged() {
    return hedgedFrom != null;
  }

  /** Returns the links on which a copy or its answer may be under way. */
  Stream<Link> links() {
    return Stream.concat(
        copy == null ? Stream.empty() : Stream.of(copy.link),
        hedgedFrom == null ? Stream.empty() : hedgedFrom.stream());
  }

  /** Has it count as under way on that route, and on no other. */
  void countOn(@Nullable Route route) {
    if (countedOn != null) {
      countedOn.countUnderWay(-1);
    }
    countedOn = route;
    if (route != null) {
      route.countUnderWay(1);
    }
  }

  /** Whether that node should answer soon. A waiting claim's answer may take minutes. */
  boolean isDueFrom(Link link) {
    return state == State.SENT && copy != null && copy.link.equals(link) && !waits();
  }

  /** Whether it lacks an answer only because it has asked a node, which talks, to wait. */
  boolean waitsInPeace(long now) {
    return state == State.SENT
        && copy != null
        && now < copy.sentAt + copy.waitMillis()
        && !copy.isLost()
        && !copy.link.isSilent();
  }

  /** From now on, asks for the operation to be ruled out if it has not happened. */
  void turnIntoResolve() {
    request = resolving(request);
    check = null;
    deadline = EventLoop.NEVER;
  }

  /** Gives an operation that was never applied a new ID, if it can. */
  boolean renumber() {
    Request next = listener == null ? null : listener.renumber();
    if (next == null) {
      return false;
    }
    request = next;
    refusals = 0;
    wasHeld = false;
    return true;
  }

  boolean isReported() {
    return listener == null;
  }

  /** Whether its caller has gone, and every copy that it was to rule out has come to nothing. */
  boolean isNeedless() {
    return isReported() && !fate.mayBeApplied();
  }

  void report(Reply reply) {
    Listener once = listener;
    listener = null;
    if (once == null) {
      return;
    }
    if (fate.isUnknownAfter(request, reply)) {
      once.onOutcomeUnknown(reply);
    } else {
      once.onReply(reply);
    }
  }

  void reportNoAnswer(String cause) {
    Listener once = listener;
    listener = null;
    if (once != null) {
      once.onNoAnswer(cause);
    }
  }
}
