package io.viewq.simulator.check;

import static io.viewq.simulator.check.Forgery.A;
import static io.viewq.simulator.check.Forgery.B;
import static io.viewq.simulator.check.Forgery.C;
import static io.viewq.simulator.check.Forgery.D;

import io.viewq.group.Checkpoint;
import io.viewq.group.Epoch;
import io.viewq.group.Incarnation;
import io.viewq.group.Lineup;
import io.viewq.group.Split;
import io.viewq.group.Status;
import io.viewq.group.View;
import io.viewq.simulator.observe.MessageId;
import io.viewq.simulator.observe.Observation.BarrierAsked;
import io.viewq.simulator.observe.Observation.BarrierPassed;
import io.viewq.simulator.observe.Observation.BeginsAt;
import io.viewq.simulator.observe.Observation.Forked;
import io.viewq.simulator.observe.Observation.Installed;
import io.viewq.simulator.observe.Observation.Installing;
import io.viewq.simulator.observe.Observation.Logged;
import io.viewq.simulator.observe.Observation.ProofLost;
import io.viewq.simulator.observe.Observation.PutInLane;
import io.viewq.simulator.observe.Observation.ReplicaAnswered;
import io.viewq.simulator.observe.Observation.Started;
import io.viewq.simulator.observe.Observation.StatusChanged;
import io.viewq.simulator.observe.Observation.Stopped;
import io.viewq.simulator.observe.Observation.Synced;
import io.viewq.simulator.observe.Observation.Tenured;
import io.viewq.simulator.observe.Observation.ViewDelivered;
import io.viewq.simulator.observe.Observation.ViewLogged;
import io.viewq.simulator.observe.ReplicaId;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Each checker of the group layer accepts a history up to its one wrong step. */
final class GroupCheckersTest {
  private static final Status READY = new Status(Status.Role.FOLLOWER, A.node(), true, true, 0, "");

  @Test
  void twoOrders() {
    Forgery run = new Forgery(TotalOrderChecker::new);
    MessageId x = run.multicast(A);
    MessageId y = run.multicast(B);
    run.deliver(A, x);
    run.deliver(B, x);
    run.assertBreaks("disagree on a position", () -> run.deliver(C, y));
  }

  @Test
  void aViewWhereAnotherReplicaHadAMessage() {
    Forgery run = new Forgery(TotalOrderChecker::new);
    run.deliver(A, run.multicast(C));
    run.assertBreaks("disagree on a position", () -> run.deliverView(B, 2, A, B));
  }

  @Test
  void aFirstPositionOtherThanTheMaps() {
    Forgery run = new Forgery(TotalOrderChecker::new);
    run.see(new BeginsAt(1, 7));
    run.assertBreaks("skipped or repeated", () -> run.see(firstDelivery(2, 7)));
    run.assertBreaks("skipped or repeated", () -> run.see(firstDelivery(1, 1)));
    run.see(firstDelivery(1, 7));
  }

  private static ViewDelivered firstDelivery(int group, long position) {
    View view = Forgery.view(1, 1, Epoch.NONE, View.Cause.FAILOVER, A, B, C);
    var views = List.of(new Checkpoint.DeliveredView(view, position, 0));
    return new ViewDelivered(
        new ReplicaId(A.node(), group), view, new Checkpoint(1, position, 0, 0, views));
  }

  @Test
  void aSnapshotOfAStateThatNeverWas() {
    Forgery run = new Forgery(TotalOrderChecker::new);
    Checkpoint unheardOf = new Checkpoint(9, 9, 0, 0, List.of());
    run.assertBreaks("never delivered", () -> run.see(new Installing(B, unheardOf)));
  }

  @Test
  void deliveryBeforeAMajorityHasSynced() {
    Forgery run = new Forgery(DurabilityChecker::new);
    run.sync(A, 2);
    run.see(new Logged(B, 2, 0));
    run.see(new Synced(new Logged(C, 2, 77)));
    run.assertBreaks("before a majority had synced", () -> run.deliver(A, run.multicast(A)));
  }

  @Test
  void deliveryFromHalfOfTheSeatsBeforeAViewReleasesOne() {
    Forgery run = new Forgery(DurabilityChecker::new);
    Lineup four = Lineup.founding(List.of(A.node(), B.node(), C.node(), D.node()));
    List.of(A, B, C).forEach(replica -> run.sync(replica, 2));
    run.deliver(A, Forgery.view(2, View.Cause.SEATED, four));
    List.of(A, B).forEach(replica -> run.sync(replica, 3));
    run.sync(A, 4);
    run.see(new ViewLogged(A, Forgery.view(4, View.Cause.RELEASED, four.releasing(C.node()))));
    run.assertBreaks("before a majority had synced", () -> run.deliver(A, run.multicast(A)));

    run.sync(B, 4);
    run.deliver(A, run.multicast(A));
  }

  @Test
  void aSeatThatIsAddedWithoutAMajorityOfTheRosterBeforeIt() {
    Forgery run = new Forgery(DurabilityChecker::new);
    Lineup four = Lineup.founding(List.of(A.node(), B.node(), C.node(), D.node()));
    View seating = Forgery.view(2, View.Cause.SEATED, four);
    List.of(A, D).forEach(replica -> run.sync(replica, 2));
    run.assertBreaks("before a majority had synced", () -> run.deliver(A, seating));
  }

  @Test
  void aReplicaThatIsReadyOnTheAdmissionOfAnEarlierTenure() {
    Forgery run = new Forgery(CatchUpChecker::new);
    run.see(new Tenured(B, 7));
    run.assertBreaks("its admission", () -> run.see(new StatusChanged(B, READY)));
  }

  @Test
  void aViewWithoutAMajorityOfTheOneBefore() {
    Forgery run = new Forgery(PrimaryViewChecker::new);
    run.deliverView(B, 2, A, B);
    run.assertBreaks("lacks a majority of the one before", () -> run.deliverView(B, 3, B, C));
  }

  @Test
  void aMessageFromARemovedMember() {
    Forgery run = new Forgery(PrimaryViewChecker::new);
    MessageId ghost = run.multicast(C);
    run.deliverView(A, 2, A, B);
    run.assertBreaks("from outside the view", () -> run.deliver(A, ghost));
  }

  @Test
  void aWriteWhileMostMembersAreDown() {
    Forgery run = new Forgery(PrimaryViewChecker::new);
    MessageId inTime = run.multicast(A);
    run.see(new Stopped(B));
    run.see(new Stopped(C));
    run.nowMillis++;
    run.deliver(A, inTime);
    run.assertBreaks("most of the view was down", () -> run.deliver(A, run.multicast(A)));
  }

  @Test
  void anIncarnationThatOutlivesItsProof() {
    Forgery run = new Forgery(CatchUpChecker::new);
    Started restart = new Started(B, 4, Forgery.SEATED, Checkpoint.ORIGIN);
    run.see(restart);
    run.see(new ProofLost(B.node()));
    run.assertBreaks("without proof", () -> run.see(restart));
  }

  @Test
  void aBlankReplicaThatIsReadyUnadmitted() {
    Forgery run = new Forgery(CatchUpChecker::new);
    run.see(new StatusChanged(B, READY));
    run.see(new Started(B, 4, new Incarnation(2, 2), Checkpoint.ORIGIN));
    run.deliverView(B, 1, A, B, C);
    run.assertBreaks("its admission", () -> run.see(new StatusChanged(B, READY)));
  }

  @Test
  void aSendersMessagesOutOfOrder() {
    Forgery run = new Forgery(SenderOrderChecker::new);
    run.multicast(B);
    MessageId second = run.multicast(B);
    run.assertBreaks("overtook", () -> run.deliver(A, second));
  }

  @Test
  void aMessageThatOvertakesOneOfItsOwnLane() {
    Forgery run = new Forgery(SenderOrderChecker::new);
    run.see(new PutInLane(run.multicast(B), "x"));
    MessageId behind = run.multicast(B);
    run.see(new PutInLane(behind, "x"));
    run.deliver(A, run.multicast(B));
    run.assertBreaks("overtook", () -> run.deliver(A, behind));
  }

  @Test
  void aMessageDeliveredTwice() {
    Forgery run = new Forgery(SenderOrderChecker::new);
    MessageId x = run.multicast(B);
    run.deliver(A, x);
    run.assertBreaks("twice", () -> run.deliver(A, x));
  }

  @Test
  void aMessageDroppedWithoutASnapshotToExcuseIt() {
    Forgery run = new Forgery(SenderOrderChecker::new);
    run.multicast(B);
    run.see(new Installed(B));
    run.nowMillis += 10_000;
    run.finish();
    run.multicast(B);
    run.nowMillis += 10_000;
    run.assertBreaks("dropped", run::finish);
  }

  @Test
  void aBarrierThatPassesOnALaggingReplica() {
    Forgery run = new Forgery(BarrierChecker::new);
    run.see(new BarrierAsked(B, 1));
    run.deliver(A, run.multicast(A));
    run.see(new BarrierAsked(B, 2));
    run.see(new BarrierPassed(B, 1));
    run.assertBreaks("too soon", () -> run.see(new BarrierPassed(B, 2)));
  }

  @Test
  void groupTimeThatGainsOrRunsBackwards() {
    Forgery run = new Forgery(GroupTimeChecker::new);
    run.nowMillis = 1_000;
    run.deliverStamped(A, run.multicast(A), 500);
    run.nowMillis = 2_000;
    run.assertBreaks("faster", () -> run.deliverStamped(A, run.multicast(A), 1_600));
    run.assertBreaks("backwards", () -> run.deliverStamped(A, run.multicast(A), 499));
  }

  @Test
  void aReplicaAnswersOnlyFromWhatItHasDelivered() {
    Forgery run = new Forgery(CatchUpChecker::new);
    long reached = run.history.reachedBy(A).position();

    run.see(new ReplicaAnswered(A, reached));
    run.assertBreaks("had not reached", () -> run.see(new ReplicaAnswered(A, reached + 1)));
  }

  @Test
  void aChildGoesOnFromItsParentsTime() {
    Forgery run = new Forgery(TotalOrderChecker::new);
    Checkpoint later = new Checkpoint(1, 1, 5, 0, run.history.reachedBy(A).views());

    run.assertBreaks("does not go on", () -> run.see(new Forked(A, 2, later)));
  }

  @Test
  void allReplicasMakeTheSameChild() {
    Forgery run = new Forgery(TotalOrderChecker::new);
    run.deliver(A, run.multicast(A));
    run.see(new Forked(A, 2, Split.checkpointOfChild(run.history.reachedBy(A))));

    run.assertBreaks(
        "different children",
        () -> run.see(new Forked(B, 2, Split.checkpointOfChild(run.history.reachedBy(B)))));
  }
}
