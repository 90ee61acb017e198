package io.viewq.simulator.check;

import static io.viewq.simulator.check.Forgery.A;

import io.viewq.protocol.wire.Event;
import io.viewq.protocol.wire.Event.Kind;
import io.viewq.protocol.wire.EventPage;
import io.viewq.protocol.wire.ReadEvents;
import io.viewq.protocol.wire.Release;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.TaskState;
import io.viewq.protocol.wire.Where;
import io.viewq.protocol.wire.Write;
import io.viewq.simulator.observe.Attempt;
import io.viewq.simulator.observe.Observation.Began;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A release of dead tasks begins after one task has died, and before another does. */
final class WaveCheckerTest {
  private static final String REASON = "mended";

  private final Forgery run = new Forgery(EventChecker::new);
  private final EventPage.Builder feed = EventPage.newBuilder().setNext("end");
  private final Attempt release =
      run.ask(
          Write.newBuilder()
              .setSession("s")
              .setSeq(1)
              .setRelease(
                  Release.newBuilder()
                      .setWhere(Where.newBuilder().setQueue("q"))
                      .setState(TaskState.DEAD)
                      .setReason(REASON)));

  @BeforeEach
  void begin() {
    event(Kind.DEAD, "early");
    run.see(new Began("s", 1, nextPosition()));
    event(Kind.DEAD, "late");
  }

  @Test
  void itTakesTheEarlyOne() {
    event(Kind.RELEASED, "early");
    endWithCount(1);
  }

  @Test
  void itMustNotLeaveThatOut() {
    run.assertBreaks("left out a task", () -> endWithCount(0));
  }

  @Test
  void itMustCountIt() {
    event(Kind.RELEASED, "early");
    run.assertBreaks("counts are not what it did", () -> endWithCount(0));
  }

  @Test
  void itMustNotTakeTheLateOneEvenUncounted() {
    event(Kind.RELEASED, "early");
    event(Kind.RELEASED, "late");
    run.assertBreaks("does not cover", () -> endWithCount(1));
  }

  private void event(Kind kind, String task) {
    Event.Builder event =
        Event.newBuilder().setKind(kind).setTask(task).setQueue("q").setPosition(nextPosition());
    feed.addEvents(kind == Kind.RELEASED ? event.setReason(REASON) : event);
  }

  private long nextPosition() {
    run.deliver(A, run.multicast(A));
    return run.history.reachedBy(A).position();
  }

  private void endWithCount(long released) {
    nextPosition();
    run.answer(release, Reply.newBuilder().setReleased(released));
    run.answer(
        run.ask(Request.newBuilder().setReadEvents(ReadEvents.getDefaultInstance())),
        Reply.newBuilder().setEvents(feed));
    run.finish();
  }
}
