package io.viewq.simulator.check;

import static io.viewq.simulator.check.Forgery.A;
import static io.viewq.simulator.check.Forgery.B;
import static io.viewq.simulator.check.Forgery.C;
import static io.viewq.simulator.check.Forgery.SEATED;

import io.viewq.group.Checkpoint;
import io.viewq.group.Epoch;
import io.viewq.group.Incarnation;
import io.viewq.group.Status;
import io.viewq.group.View;
import io.viewq.group.View.Cause;
import io.viewq.simulator.observe.Observation.Acknowledged;
import io.viewq.simulator.observe.Observation.DiskHarmed;
import io.viewq.simulator.observe.Observation.Logged;
import io.viewq.simulator.observe.Observation.Promised;
import io.viewq.simulator.observe.Observation.ProofLost;
import io.viewq.simulator.observe.Observation.Recovered;
import io.viewq.simulator.observe.Observation.Started;
import io.viewq.simulator.observe.Observation.StateSynced;
import io.viewq.simulator.observe.Observation.StatusChanged;
import io.viewq.simulator.observe.Observation.ViewLogged;
import org.junit.jupiter.api.Test;

/** The checkers that listen to what replicas promise and acknowledge, each up to one wrong step. */
final class ProtocolCheckersTest {
  private static final Epoch OLD = Epoch.NONE;
  private static final Epoch NEW = OLD.next(0);
  private static final Incarnation BLANK = new Incarnation(2, 2);

  @Test
  void anAcknowledgementBeforeTheSync() {
    Forgery run = new Forgery(WordChecker::new);
    run.see(new Logged(B, 2, 0));
    run.see(new Acknowledged(B, OLD, 1, true));
    run.assertBreaks("before it was synced", () -> run.see(new Acknowledged(B, OLD, 2, true)));
  }

  @Test
  void aPromiseBeforeTheSync() {
    Forgery run = new Forgery(WordChecker::new);
    run.assertBreaks("before it was synced", () -> run.see(new Promised(B, NEW)));
  }

  @Test
  void aBrokenPromise() {
    Forgery run = new Forgery(WordChecker::new);
    run.see(new StateSynced(B, NEW, SEATED));
    run.see(new Promised(B, NEW));
    run.assertBreaks("an older epoch", () -> run.see(new Acknowledged(B, OLD, 1, true)));
  }

  @Test
  void anOldDiskUnderTheSameIncarnation() {
    Forgery run = new Forgery(WordChecker::new);
    run.see(new Started(B, 4, SEATED, Checkpoint.ORIGIN));
    run.see(new Recovered(B, 1));
    run.see(new Started(B, 5, SEATED, Checkpoint.ORIGIN));
    run.assertBreaks("without what it had acknowledged", () -> run.see(new Recovered(B, 0)));
  }

  @Test
  void readinessThatACrashWouldUndo() {
    Forgery run = new Forgery(WordChecker::new);
    Status ready = new Status(Status.Role.FOLLOWER, A.node(), true, true, 0, "");
    run.see(new StateSynced(B, OLD, SEATED));
    run.see(new StatusChanged(B, ready));
    run.assertBreaks("admission is on disk", () -> run.see(new StatusChanged(C, ready)));
  }

  @Test
  void aSoundDiskGivenUp() {
    Forgery run = new Forgery(DurabilityChecker::new);
    run.see(new DiskHarmed(B.node()));
    run.see(new Started(B, 4, BLANK, Checkpoint.ORIGIN));
    Started again = new Started(B, 5, new Incarnation(3, 3), Checkpoint.ORIGIN);
    run.assertBreaks("its disk was sound", () -> run.see(again));
  }

  @Test
  void anInheritedEntryCountedByItsCopies() {
    Forgery run = new Forgery(StabilityChecker::new);
    run.see(new ViewLogged(A, Forgery.view(2, 3, NEW, Cause.FAILOVER, A, B, C)));
    run.see(new Acknowledged(B, NEW, 2, true));
    run.assertBreaks("could still cut it", () -> run.deliver(A, run.multicast(A)));
  }

  @Test
  void anEntryMadeStableByANonVoter() {
    Forgery run = new Forgery(StabilityChecker::new);
    run.see(new Acknowledged(C, OLD, 2, false));
    run.assertBreaks("could still cut it", () -> run.deliver(A, run.multicast(A)));
  }

  @Test
  void anEntryMadeStableByAnOutsider() {
    Forgery run = new Forgery(StabilityChecker::new);
    View withoutC = Forgery.view(2, 2, OLD, Cause.REMOVED, A, B);
    run.see(new ViewLogged(A, withoutC));
    run.see(new Acknowledged(B, OLD, 2, true));
    run.deliver(A, withoutC);
    run.see(new Acknowledged(C, OLD, 3, true));
    run.assertBreaks("could still cut it", () -> run.deliver(A, run.multicast(A)));
  }

  @Test
  void aCutBeforeADeliveredEntry() {
    Forgery run = new Forgery(StabilityChecker::new);
    run.see(new Acknowledged(B, OLD, 2, true));
    run.deliver(A, run.multicast(A));
    View view = Forgery.view(2, 2, NEW, Cause.FAILOVER, C, A, B);
    run.assertBreaks("cut off a delivered entry", () -> run.see(new ViewLogged(C, view)));
  }

  @Test
  void aFlushThatListsMembersWhoNeverAnswered() {
    Forgery run = new Forgery(FlushChecker::new);
    run.deliverView(A, 2, A, B);
    run.see(new Promised(C, NEW));
    View view = Forgery.view(3, 3, NEW, Cause.FAILOVER, A, B, C);
    run.see(new ViewLogged(A, view));
    run.see(new Promised(B, NEW));
    run.assertBreaks("majority of the previous view", () -> run.deliver(A, view));
  }

  @Test
  void aFlushThatCountsABlankReplica() {
    Forgery run = new Forgery(FlushChecker::new);
    run.see(new Started(C, 4, BLANK, Checkpoint.ORIGIN));
    run.see(new Promised(C, NEW));
    View view = Forgery.view(2, 2, NEW, Cause.FAILOVER, A, B, C);
    run.see(new ViewLogged(A, view));
    run.assertBreaks("majority of voters", () -> run.deliver(A, view));
  }

  @Test
  void aColdStartWithTooFewDisksOrAForgottenPromise() {
    ViewLogged coldStart = new ViewLogged(A, Forgery.view(2, 2, NEW, Cause.COLD_START, A, B, C));
    Forgery few = new Forgery(FlushChecker::new);
    few.see(new Promised(B, NEW));
    few.assertBreaks("too few disks", () -> few.see(coldStart));

    Forgery forgotten = new Forgery(FlushChecker::new);
    forgotten.see(new Promised(B, NEW));
    forgotten.see(new ProofLost(B.node()));
    forgotten.see(new Promised(C, NEW));
    forgotten.assertBreaks("may have been forgotten", () -> forgotten.see(coldStart));
  }
}
