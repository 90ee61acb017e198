package io.viewq.lab.audit.model;

import io.viewq.lab.audit.model.Board.Span;
import io.viewq.lab.history.Entry.Exchange;
import io.viewq.protocol.wire.Claims;
import io.viewq.protocol.wire.Event;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.SessionOpened;
import io.viewq.protocol.wire.Write;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * One zone, replayed in position order.
 *
 * <p>The end of a lease leaves no trace in a record, so the model relies on the fleet to keep it
 * unambiguous: a queue's {@code on_overdue} and {@code max_attempts} stay as first set, and tasks
 * that can lapse have no {@code reply_to}, backoff, tag or dependants, and are never released.
 */
public final class ZoneModel {
  private final Board board = new Board();
  private final boolean mayHaveOlderNodes;
  private final Writes writes;
  private final Reads reads = new Reads(board);
  private final Map<String, String> workerBySession = new HashMap<>();
  private final Map<String, String> sessionByWorker = new HashMap<>();
  private final Map<String, Span> endsBySession = new HashMap<>();

  /** Takes whether release 0.4.0's answers to repeated ids and openings are right too. */
  public ZoneModel(boolean mayHaveOlderNodes) {
    this.mayHaveOlderNodes = mayHaveOlderNodes;
    this.writes = new Writes(board, mayHaveOlderNodes);
  }

  /**
   * Takes the next step.
   *
   * @param byNanos when some client first heard of this position or a later one
   * @throws Objection if the step's answer is wrong
   */
  public void take(Step step, long byNanos) {
    Span span = new Span(step.sentNanos(), byNanos);
    board.advance(span);
    Request request = step.request();
    if (request.hasWrite()) {
      String writer = workerOf(request.getWrite().getSession());
      board.events.beginWrite(step.position(), writer);
      writes.apply(request.getWrite(), writer, step.reply());
      return;
    }
    if (request.hasOpenSession()
        && !workerBySession.containsKey(step.reply().getSessionOpened().getSession())) {
      board.heldBy(request.getOpenSession().getWorker()).forEach(task -> task.resumed++);
    }
    SessionOpened opened = step.reply().getSessionOpened();
    if (!endsBySession.containsKey(opened.getSession())) {
      reads.check(request, step.reply());
    } else if (opened.getHeldCount() > 0) {
      if (!mayHaveOlderNodes) {
        throw new Objection(Rule.SESSION, "a superseded session holds no task");
      }
      reads.check(request, step.reply());
    }
    if (request.hasOpenSession()) {
      String session = step.reply().getSessionOpened().getSession();
      String worker = request.getOpenSession().getWorker();
      if (workerBySession.putIfAbsent(session, worker) == null) {
        String superseded = sessionByWorker.put(worker, session);
        if (superseded != null) {
          endsBySession.put(superseded, span);
        }
      } else if (step.isWrite()) {
        throw new Objection(Rule.SESSION, "the session has been issued before");
      }
    }
  }

  /** Checks all that one reader got of the zone's events, once all steps have been taken. */
  public void checkFeed(List<Event> feed) {
    board.events.check(feed);
  }

  /** Checks the {@code revoked} of a result that was told again, once all steps have been taken. */
  public void checkRevoked(Exchange replay) {
    Reply reply = replay.reply();
    Reply result = reply.hasResolved() ? reply.getResolved().getOriginal() : reply;
    Claims claims = result.hasCompleted() ? result.getCompleted().getNext() : result.getClaims();
    claims
        .getTasksList()
        .forEach(task -> checkRevoked(replay, task.getId(), board.endOfHold(task.getToken())));
    Write write = replay.request().getWrite();
    if (write.hasExtend() && result.hasChanged()) {
      Span sessionEnd = endsBySession.getOrDefault(write.getSession(), Span.NEVER);
      Span holdEnd = board.endOfHold(write.getExtend().getToken());
      checkRevoked(replay, write.getExtend().getTask(), holdEnd.orEarlier(sessionEnd));
    }
  }

  private static void checkRevoked(Exchange replay, String task, Span end) {
    boolean revoked = replay.reply().getRevokedList().contains(task);
    if (revoked ? end.fromNanos() > replay.receivedNanos() : end.toNanos() < replay.sentNanos()) {
      throw new Objection(
          Rule.REVOKED, task + (revoked ? " was still held" : " was no longer held"));
    }
  }

  private String workerOf(String session) {
    String worker = workerBySession.get(session);
    if (worker == null || !session.equals(sessionByWorker.get(worker))) {
      throw new Objection(Rule.SESSION, "the session is superseded, or not yet open");
    }
    return worker;
  }
}
