package io.viewq.simulator.check;

import static io.viewq.simulator.check.Forgery.A;
import static io.viewq.simulator.check.Forgery.B;
import static io.viewq.simulator.check.Forgery.C;
import static io.viewq.simulator.check.Forgery.D;
import static io.viewq.simulator.check.Forgery.SEATED;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.viewq.group.Epoch;
import io.viewq.group.Lineup;
import io.viewq.group.View;
import io.viewq.group.Wish;
import io.viewq.simulator.observe.Observation.Acknowledged;
import io.viewq.simulator.observe.Observation.Departed;
import io.viewq.simulator.observe.Observation.Erased;
import io.viewq.simulator.observe.Observation.StateSynced;
import io.viewq.simulator.observe.Observation.Wished;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class RosterCheckerTest {

  private static final Lineup FIRST = Lineup.founding(List.of(A.node(), B.node(), C.node()));
  private static final Lineup ENLISTED =
      FIRST.heeding(new Wish(1, List.of(A.node(), B.node(), D.node()))).enlisting(D.node());

  private final Forgery run = new Forgery(history -> new RosterChecker(history, 3));
  private long views = 1;

  @BeforeEach
  void wish() {
    run.see(new Wished(0, ENLISTED.wish()));
  }

  private void deliver(Lineup lineup) {
    run.deliver(A, Forgery.view(++views, View.Cause.SEATED, lineup));
  }

  @Test
  void seatsChangeOneAtATime() {
    deliver(ENLISTED);
    run.assertBreaks(
        "more than one seat", () -> deliver(ENLISTED.seatingRecruit().releasing(C.node())));
  }

  @Test
  void aWishIsNeverUndoneByAnOlderOne() {
    deliver(ENLISTED);
    run.assertBreaks("stale wish", () -> deliver(FIRST));
  }

  @Test
  void theNewcomerComesBeforeTheLeaverGoes() {
    deliver(ENLISTED);
    run.assertBreaks("a replica short", () -> deliver(ENLISTED.releasing(C.node())));
  }

  @Test
  void aNewcomerHoldsItsEnlistmentAsAVoter() {
    deliver(ENLISTED);
    run.see(new Acknowledged(D, Epoch.NONE, 2, false));
    run.assertBreaks("before it had caught up", () -> deliver(ENLISTED.seatingRecruit()));
  }

  @Test
  void onlyAReplicaWithoutASeatDeparts() {
    deliver(ENLISTED);
    run.see(new Acknowledged(D, Epoch.NONE, 2, true));
    deliver(ENLISTED.seatingRecruit());
    deliver(ENLISTED.seatingRecruit().releasing(C.node()));
    run.see(new Departed(C));
    run.assertBreaks("departed while it had a seat", () -> run.see(new Departed(D)));
  }

  @Test
  void aReleaseCountsOnceItIsStableThoughNobodyHasDeliveredIt() {
    deliver(ENLISTED);
    run.see(new Acknowledged(D, Epoch.NONE, 2, true));
    deliver(ENLISTED.seatingRecruit());
    run.assertBreaks("departed while it had a seat", () -> run.see(new Departed(C)));

    Lineup released = ENLISTED.seatingRecruit().releasing(C.node());
    run.history.noteStable(0, Forgery.view(++views, View.Cause.RELEASED, released));

    run.see(new Departed(C));
    run.assertBreaks("departed while it had a seat", () -> run.see(new Departed(D)));
  }

  @Test
  void anErasedReplicasVoteGoesWithIt() {
    StateSynced admitted = new StateSynced(C, Epoch.NONE, SEATED);
    run.see(admitted);
    run.see(new Erased(C));
    run.assertBreaks("one that was erased", () -> run.see(admitted));
  }

  @Test
  void aGroupDoesNotChooseItsOwnSize() {
    assertThatThrownBy(() -> new Forgery(history -> new RosterChecker(history, 5)))
        .hasMessageContaining("wrong size");
    run.assertBreaks(
        "nobody had made", () -> deliver(FIRST.heeding(new Wish(2, List.of(A.node())))));
  }

  @Test
  void aWantedReplicaKeepsItsSeat() {
    deliver(ENLISTED);
    run.see(new Acknowledged(D, Epoch.NONE, 2, true));
    deliver(ENLISTED.seatingRecruit());
    run.assertBreaks(
        "against the wish", () -> deliver(ENLISTED.seatingRecruit().releasing(B.node())));
  }
}
