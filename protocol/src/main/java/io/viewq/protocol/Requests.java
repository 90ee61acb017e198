package io.viewq.protocol;

import io.viewq.protocol.wire.OpenSession;
import io.viewq.protocol.wire.ReadEvents;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.Search;
import io.viewq.protocol.wire.Sought;
import io.viewq.protocol.wire.Where;
import io.viewq.protocol.wire.Write;
import java.util.Optional;

/** What can be told from a request alone. */
public final class Requests {
  /** What the objects of one task or queue take of the heap, beside their text. */
  public static final int PART_BYTES = 192;

  /** The same for one id in a task's {@code after}. */
  public static final int AWAITED_ID_BYTES = 64;

  private Requests() {}

  /**
   * Whether it opens a named worker's session without saying which one that replaces. Only its age
   * can then tell the cluster that a newer opening has overtaken it.
   */
  public static boolean isBareOpening(Request request) {
    OpenSession opening = request.getOpenSession();
    return !opening.getWorker().isEmpty() && !opening.hasReplaces();
  }

  /**
   * Returns the {@code where} of a {@code cancel}, {@code update} or {@code release}, if it has
   * one.
   */
  public static Optional<Where> whereOf(Write write) {
    if (write.getCancel().hasWhere()) {
      return Optional.of(write.getCancel().getWhere());
    } else if (write.getUpdate().hasWhere()) {
      return Optional.of(write.getUpdate().getWhere());
    }
    return write.getRelease().hasWhere()
        ? Optional.of(write.getRelease().getWhere())
        : Optional.empty();
  }

  /** Returns for how long a claim or a read of events asks to wait. For any other request, 0. */
  public static int waitMillis(Request request) {
    return request.hasWrite()
        ? request.getWrite().getWaitMs()
        : request.getReadEvents().getWaitMs();
  }

  /** Whether it is a read of events of which each copy may begin at another place. */
  public static boolean lacksCursor(Request request) {
    ReadEvents read = request.getReadEvents();
    return request.hasReadEvents() && (!read.hasAfter() || read.getAfter().equals("now"));
  }

  /** Returns a claim or a read of events with another wait. */
  public static Request withWait(Request request, int millis) {
    Request.Builder changed = request.toBuilder();
    return (request.hasWrite()
            ? changed.setWrite(request.getWrite().toBuilder().setWaitMs(millis))
            : changed.setReadEvents(request.getReadEvents().toBuilder().setWaitMs(millis)))
        .build();
  }

  /**
   * Returns a read that shows only that the group serves, and that it takes the request's token.
   */
  public static Request.Builder smallestReadOf(int group) {
    return Request.newBuilder()
        .setSearch(Search.newBuilder().setSought(Sought.ALL_QUEUES).setLimit(1).setGroup(group));
  }

  /** Whether the request gets a place in its group's order. All others are reads. */
  public static boolean mayChangeState(Request request) {
    return request.hasWrite()
        || request.hasResolve()
        || request.hasOpenSession()
        || request.hasResume();
  }

  /** Whether it is a write with an ID. Only an enqueue can be without. */
  public static boolean isOperation(Request request) {
    return request.getWrite().getSeq() != 0;
  }

  /**
   * Whether it is a write without an ID. Nothing records its result, so each copy is judged anew,
   * and no failure says anything of another copy.
   */
  public static boolean isSessionless(Request request) {
    return request.hasWrite() && !isOperation(request);
  }
}
