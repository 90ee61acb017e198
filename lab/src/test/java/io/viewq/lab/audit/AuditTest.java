package io.viewq.lab.audit;

import static io.viewq.lab.audit.Story.claiming;
import static io.viewq.lab.audit.Story.grant;
import static io.viewq.lab.audit.Story.request;
import static io.viewq.lab.audit.Story.task;
import static io.viewq.protocol.wire.ErrorCode.NO_QUORUM;
import static io.viewq.protocol.wire.ErrorCode.OPERATION_ABORTED;
import static io.viewq.protocol.wire.ErrorCode.OPERATION_EXPIRED;
import static io.viewq.protocol.wire.ErrorCode.OPERATION_MISMATCH;
import static io.viewq.protocol.wire.ErrorCode.OUTCOME_UNKNOWN;
import static io.viewq.protocol.wire.ErrorCode.SESSION_SUPERSEDED;
import static io.viewq.protocol.wire.TaskState.READY;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.viewq.lab.audit.model.Rule;
import io.viewq.lab.history.Entry.Blackout;
import io.viewq.lab.history.Entry.Exchange;
import io.viewq.lab.history.Entry.Regrouped;
import io.viewq.lab.history.Entry.Replica;
import io.viewq.lab.history.Entry.Settled;
import io.viewq.lab.history.Entry.View;
import io.viewq.protocol.Replies;
import io.viewq.protocol.wire.Cancel;
import io.viewq.protocol.wire.Claims;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.ListQueues;
import io.viewq.protocol.wire.ListTasks;
import io.viewq.protocol.wire.OpenSession;
import io.viewq.protocol.wire.QueueInfo;
import io.viewq.protocol.wire.QueueList;
import io.viewq.protocol.wire.Recalled;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.Resolved;
import io.viewq.protocol.wire.SessionOpened;
import io.viewq.protocol.wire.TaskPage;
import io.viewq.protocol.wire.TaskState;
import io.viewq.protocol.wire.Where;
import io.viewq.protocol.wire.Write;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Tells each story twice: truthfully, which must pass, and with one lie, which must not. */
class AuditTest {
  @TempDir private Path scratch;

  private interface Plot {
    void tell(Story story, boolean lie);
  }

  @Test
  void catchesACompletionWithAStaleToken() throws IOException {
    assertCaught(
        Rule.RESULT,
        (s, lie) -> {
          s.enqueue(task("t"));
          s.claim("a", grant("t", 1));
          s.complete("a", "t", lie ? 2 : 1);
        });
  }

  @Test
  void catchesARecallThatMiscountsOrSparesATask() throws IOException {
    for (boolean miscounts : new boolean[] {true, false}) {
      assertCaught(
          Rule.RESULT,
          (s, lie) -> {
            s.enqueue(task("t").setTag("wave"));
            s.write(
                "a",
                Write.newBuilder()
                    .setCancel(Cancel.newBuilder().setWhere(Where.newBuilder().setTag("wave"))),
                Reply.newBuilder()
                    .setRecalled(Recalled.newBuilder().setCancelled(lie && miscounts ? 0 : 1)));
            if (lie && !miscounts) {
              s.claim("b", grant("t", 1).setTag("wave"));
            }
          });
    }
  }

  @Test
  void catchesAChangedPayload() throws IOException {
    assertCaught(
        Rule.RESULT,
        (s, lie) -> {
          s.enqueue(task("t").setPayload(ByteString.copyFromUtf8("1.10")));
          s.claim("a", grant("t", 1).setPayload(ByteString.copyFromUtf8(lie ? "1.1" : "1.10")));
        });
  }

  @Test
  void catchesARepeatThatIsMisjudged() throws IOException {
    List<Plot> repeats =
        List.of(
            (s, lie) -> s.repeat("q", task("t").setPriority(3), TaskState.COMPLETED, lie),
            (s, lie) -> s.repeat("other", task("t"), TaskState.COMPLETED, !lie),
            (s, lie) -> s.repeat("q", task("t").setTag("wave"), TaskState.COMPLETED, !lie),
            (s, lie) -> s.repeat("q", task("t").addAfter("u"), TaskState.COMPLETED, !lie));
    for (Plot repeat : repeats) {
      assertCaught(
          Rule.RESULT,
          (s, lie) -> {
            s.enqueue(task("t"));
            s.claim("a", grant("t", 1));
            s.complete("a", "t", 1);
            repeat.tell(s, lie);
          });
    }
  }

  @Test
  void catchesARepeatedOpeningThatListsItsSuccessorsTask() throws IOException {
    assertCaught(
        Rule.SESSION,
        (s, lie) -> {
          s.enqueue(task("t"));
          s.open("b", "later", "b2");
          s.claim("b2", grant("t", 1));
          SessionOpened.Builder opened = SessionOpened.newBuilder().setSession("b").setWorker("b");
          s.read(
              request().setOpenSession(OpenSession.newBuilder().setWorker("b").setKey("key")),
              Reply.newBuilder()
                  .setReplayed(true)
                  .setSessionOpened(lie ? opened.addHeld(grant("t", 1)) : opened));
        });
  }

  @Test
  void anOlderNodeMayListItsSuccessorsTaskButNotAnotherWorkers() throws IOException {
    assertCaught(
        Rule.SINGLE_HOLDER,
        (s, lie) -> {
          s.mayHaveOlderNodes = true;
          s.enqueue(task("t"));
          s.open("b", "later", "b2");
          s.claim(lie ? "a" : "b2", grant("t", 1));
          SessionOpened.Builder opened = SessionOpened.newBuilder().setSession("b").setWorker("b");
          s.read(
              request().setOpenSession(OpenSession.newBuilder().setWorker("b").setKey("key")),
              Reply.newBuilder()
                  .setReplayed(true)
                  .setSessionOpened(opened.addHeld(grant("t", 1).setResumed(0))));
        });
  }

  @Test
  void catchesAnEnqueueAppliedTwice() throws IOException {
    assertCaught(
        Rule.RESULT,
        (s, lie) -> {
          s.enqueue(task("t"));
          s.count(QueueInfo.newBuilder().setReady(lie ? 2 : 1));
        });
  }

  @Test
  void catchesAMissingOutcome() throws IOException {
    assertCaught(
        Rule.CLAIM_ORDER,
        (s, lie) -> {
          s.enqueue(task("t").setReplyTo("q"));
          s.claim("a", grant("t", 1));
          s.complete("a", "t", 1);
          String outcome = "{\"task\":\"t\",\"state\":\"completed\",\"worker\":\"a\"}";
          if (lie) {
            s.claim("b");
          } else {
            s.claim("b", grant("reply", 2).setPayload(ByteString.copyFromUtf8(outcome)));
          }
        });
  }

  @Test
  void catchesAClaimOutOfTurn() throws IOException {
    assertCaught(
        Rule.CLAIM_ORDER,
        (s, lie) -> {
          s.enqueue(task("first"));
          s.enqueue(task("second"));
          s.claim("a", grant(lie ? "second" : "first", 1));
        });
  }

  @Test
  void catchesAHeldTaskGivenAwayByATimer() throws IOException {
    assertCaught(
        Rule.SINGLE_HOLDER,
        (s, lie) -> {
          if (!lie) {
            s.requeueOverdueTasks();
          }
          s.enqueue(task("t"));
          s.claim("a", grant("t", 1));
          s.pass(5_000);
          s.claim("b", grant("t", 2).setAttempt(2));
        });
  }

  @Test
  void catchesATokenUsedTwice() throws IOException {
    assertCaught(
        Rule.SINGLE_HOLDER,
        (s, lie) -> {
          s.enqueue(task("t"));
          s.enqueue(task("u"));
          s.claim("a", grant("t", 1));
          s.claim("b", grant("u", lie ? 1 : 2));
        });
  }

  @Test
  void catchesTwoHoldersOfALock() throws IOException {
    assertCaught(
        Rule.LOCK,
        (s, lie) -> {
          s.enqueue(task("t").setLock("p"));
          s.enqueue(task("u").setLock("p"));
          s.claim("a", grant("t", 1).setLock("p"));
          if (!lie) {
            s.complete("a", "t", 1);
          }
          s.claim("b", grant("u", 2).setLock("p"));
        });
  }

  @Test
  void catchesAClaimThatTakesASecondLockThatIsHeld() throws IOException {
    assertCaught(
        Rule.LOCK,
        (s, lie) -> {
          s.enqueue(task("t").setLock("aisle"));
          s.enqueue(task("u").addLocks("p").addLocks("aisle"));
          s.claim("a", grant("t", 1).setLock("aisle"));
          if (!lie) {
            s.complete("a", "t", 1);
          }
          s.claim("b", grant("u", 2).setLock("p").addLocks("p").addLocks("aisle"));
        });
  }

  @Test
  void catchesANextThatPassesAnUrgentTaskBehindOneWithSeveralLocks() throws IOException {
    assertCaught(
        Rule.CLAIM_ORDER,
        (s, lie) -> {
          s.enqueue(task("t").setLock("dock"));
          s.enqueue(task("routine").setLock("dock"));
          s.claim("a", grant("t", 1).setLock("dock"));
          s.setCapacity("aisle", 0);
          s.enqueue("rush", task("stuck").addLocks("dock").addLocks("aisle").setPriority(-1));
          s.enqueue("rush", task("urgent").setLock("dock").setPriority(-1));
          Claims.Builder next = Claims.newBuilder();
          if (lie) {
            next.addTasks(grant("routine", 2).setLock("dock"));
          }
          s.completeWithNext("a", "t", 1, next);
        });
  }

  @Test
  void catchesAClaimBeyondACapacityAndOneThatLeavesAPlaceUnused() throws IOException {
    for (Rule rule : List.of(Rule.LOCK, Rule.CLAIM_ORDER)) {
      assertCaught(
          rule,
          (s, lie) -> {
            s.setCapacity("aisle", lie && rule == Rule.CLAIM_ORDER ? 3 : 2);
            List.of("t", "u", "v").forEach(id -> s.enqueue(task(id).setLock("aisle")));
            s.claim("a", grant("t", 1).setLock("aisle"));
            s.claim("b", grant("u", 2).setLock("aisle"));
            if (lie && rule == Rule.LOCK) {
              s.claim("a", grant("v", 3).setLock("aisle"));
            } else {
              s.claim("a");
            }
          });
    }
  }

  @Test
  void catchesADelayThatEndsEarly() throws IOException {
    assertCaught(
        Rule.TIMER,
        (s, lie) -> {
          s.enqueue(task("t").setDelayMs(1_000));
          s.pass(lie ? 990 : 1_000);
          s.claim("a", grant("t", 1));
        });
  }

  @Test
  void catchesALeaseThatEndsEarly() throws IOException {
    assertCaught(
        Rule.TIMER,
        (s, lie) -> {
          s.enqueue(task("t"));
          s.claim("a", grant("t", 1));
          s.pass(lie ? 990 : 1_000);
          s.count(QueueInfo.newBuilder().setOverdue(1));
        });
  }

  @Test
  void catchesADelayThatNeverEnds() throws IOException {
    assertCaught(
        Rule.TIMER,
        (s, lie) -> {
          s.enqueue(task("t").setDelayMs(10));
          s.pass(5_000);
          s.settle();
          s.count(lie ? QueueInfo.newBuilder().setDelayed(1) : QueueInfo.newBuilder().setReady(1));
        });
  }

  @Test
  void catchesATaskMissingFromTheCounts() throws IOException {
    assertCaught(
        Rule.LOST_TASK,
        (s, lie) -> {
          s.enqueue(task("t"));
          s.count(QueueInfo.newBuilder().setReady(lie ? 0 : 1));
        });
  }

  @Test
  void catchesATaskMissingFromAListing() throws IOException {
    assertCaught(
        Rule.LOST_TASK,
        (s, lie) -> {
          s.enqueue(task("t"));
          if (!lie) {
            s.claim("a", grant("t", 1));
          }
          s.read(
              request().setListTasks(ListTasks.newBuilder().setQueue("q").setState(READY)),
              Reply.newBuilder().setTasks(TaskPage.getDefaultInstance()));
        });
  }

  @Test
  void catchesAReadFromThePast() throws IOException {
    assertCaught(
        Rule.REAL_TIME,
        (s, lie) -> {
          s.enqueue(task("t"));
          s.position -= lie ? 1 : 0;
          s.count(QueueInfo.newBuilder().setReady(lie ? 0 : 1));
        });
  }

  @Test
  void catchesAReadFromThePastOfAnotherZoneOnlyBeforeASplitPartedThem() throws IOException {
    assertCaught(
        Rule.REAL_TIME,
        (s, lie) -> {
          s.claim("a");
          long fork = s.position;
          s.claim("a");
          s.position = lie ? fork - 1 : fork;
          s.read(
              request().setZone("moved").setListQueues(ListQueues.getDefaultInstance()),
              Reply.newBuilder().setQueues(QueueList.getDefaultInstance()));
          s.settle();
          s.entries.add(new Regrouped(Map.of("moved", 2), Map.of(2, 0), 2));
          View first = new View(1, fork, List.of("n1", "n2"), "n1", "a split", "then");
          for (int node = 1; node <= 3; node++) {
            s.entries.add(new Replica(++s.nowNanos, node, 2, 1_000, "final", List.of(first)));
          }
        });
  }

  @Test
  void catchesTwoWritesAtOnePosition() throws IOException {
    assertCaught(
        Rule.REAL_TIME,
        (s, lie) -> {
          s.claim("a");
          s.position -= lie ? 1 : 0;
          s.claim("b");
        });
  }

  @Test
  void catchesARetryAppliedAgain() throws IOException {
    assertCaught(
        Rule.RETRY,
        (s, lie) -> {
          Exchange first = s.claim("a");
          s.exchange(
              first.request(),
              first.reply().toBuilder().setReplayed(true).setPosition(s.position + (lie ? 1 : 0)));
        });
  }

  @Test
  void catchesARetryNotMarkedAsOne() throws IOException {
    assertCaught(
        Rule.RETRY,
        (s, lie) -> {
          Exchange first = s.claim("a");
          s.exchange(first.request(), first.reply().toBuilder().setReplayed(!lie));
        });
  }

  @Test
  void catchesAnotherCommandUnderAUsedId() throws IOException {
    assertCaught(
        Rule.RETRY,
        (s, lie) -> {
          Exchange first = s.claim("a");
          Request other =
              request()
                  .setWrite(
                      first.request().getWrite().toBuilder().setCancel(Cancel.getDefaultInstance()))
                  .build();
          s.exchange(
              other, (lie ? first.reply() : Replies.failure(OPERATION_MISMATCH, "")).toBuilder());
        });
  }

  @Test
  void catchesAResultForgottenEarly() throws IOException {
    assertCaught(
        Rule.WINDOW,
        (s, lie) -> {
          Exchange first = s.claim("a");
          s.pass(Story.WINDOW_MILLIS - (lie ? 50 : 0));
          s.refuse(first.request(), OPERATION_EXPIRED);
        });
  }

  @Test
  void catchesAResultRememberedTooLong() throws IOException {
    assertCaught(
        Rule.WINDOW,
        (s, lie) -> {
          Exchange first = s.claim("a");
          s.pass(Story.WINDOW_MILLIS + (lie ? 2_010 : 1_990));
          s.replay(first);
        });
  }

  @Test
  void catchesARefusedCopyApplied() throws IOException {
    assertCaught(
        Rule.REFUSAL,
        (s, lie) -> {
          Request claim = s.operation("a", claiming());
          s.refuse(claim, lie ? NO_QUORUM : OUTCOME_UNKNOWN);
          s.resolve(claim, Resolved.newBuilder().setOriginal(emptyClaim(++s.position)));
        });
  }

  @Test
  void catchesAnAbortedOperationApplied() throws IOException {
    assertCaught(
        Rule.REFUSAL,
        (s, lie) -> {
          Request claim = s.operation("a", claiming());
          s.refuse(claim, OUTCOME_UNKNOWN);
          s.resolve(claim, Resolved.newBuilder());
          s.exchange(
              claim,
              lie ? emptyClaim(++s.position) : Replies.failure(OPERATION_ABORTED, "").toBuilder());
        });
  }

  @Test
  void catchesAStaleReplay() throws IOException {
    assertCaught(
        Rule.REVOKED,
        (s, lie) -> {
          s.enqueue(task("t"));
          Exchange claim = s.claim("a", grant("t", 1));
          s.complete("a", "t", 1);
          if (lie) {
            s.replay(claim);
          } else {
            s.replay(claim, "t");
          }
        });
  }

  @Test
  void catchesAReplayedExtensionThatHidesItsLostTask() throws IOException {
    assertCaught(
        Rule.REVOKED,
        (s, lie) -> {
          s.enqueue(task("t"));
          s.claim("a", grant("t", 1));
          Exchange extension = s.extend("a", "t", 1);
          s.complete("a", "t", 1);
          s.replay(extension, lie ? new String[0] : new String[] {"t"});
        });
  }

  @Test
  void catchesAReplayedExtensionThatHidesItsSuccessor() throws IOException {
    assertCaught(
        Rule.REVOKED,
        (s, lie) -> {
          s.enqueue(task("t"));
          s.claim("a", grant("t", 1));
          Exchange extension = s.extend("a", "t", 1);
          s.open("a", "spare's key", "spare", grant("t", 1).setResumed(1));
          s.replay(extension, lie ? new String[0] : new String[] {"t"});
        });
  }

  @Test
  void catchesAResolvedClaimThatHidesItsLostTask() throws IOException {
    assertCaught(
        Rule.REVOKED,
        (s, lie) -> {
          s.enqueue(task("t"));
          Exchange claim = s.claim("a", grant("t", 1));
          if (lie) {
            s.complete("a", "t", 1);
          }
          s.resolve(claim.request(), Resolved.newBuilder().setOriginal(claim.reply()));
        });
  }

  @Test
  void catchesAFalseRevocation() throws IOException {
    assertCaught(
        Rule.REVOKED,
        (s, lie) -> {
          s.enqueue(task("t"));
          Exchange claim = s.claim("a", grant("t", 1));
          if (!lie) {
            s.complete("a", "t", 1);
          }
          s.replay(claim, "t");
        });
  }

  @Test
  void catchesAWriteOnASupersededSession() throws IOException {
    assertCaught(
        Rule.SESSION,
        (s, lie) -> {
          s.open("a", "reboot", "a2");
          s.claim(lie ? "a" : "a2");
        });
  }

  @Test
  void catchesASessionSupersededByNothing() throws IOException {
    assertCaught(
        Rule.SESSION,
        (s, lie) -> {
          if (!lie) {
            s.open("a", "reboot", "a2");
          }
          s.refuse(s.operation("a", claiming()), SESSION_SUPERSEDED);
        });
  }

  @Test
  void catchesAnAbortThatOutlivesTheWindowUnlessItsSessionIsSuperseded() throws IOException {
    assertCaught(
        Rule.WINDOW,
        (s, lie) -> {
          if (!lie) {
            s.open("a", "reboot", "a2");
          }
          Request claim = s.operation("a", claiming());
          s.refuse(claim, ErrorCode.OUTCOME_UNKNOWN);
          s.resolve(claim, Resolved.newBuilder());
          s.pass(3_600_000);
          s.resolve(claim, Resolved.newBuilder());
        });
  }

  @Test
  void catchesTwoSessionsForOneKey() throws IOException {
    assertCaught(
        Rule.SESSION,
        (s, lie) -> {
          s.open("a", lie ? "key" : "reboot", "a2");
        });
  }

  @Test
  void catchesPipelinedOperationsSwapped() throws IOException {
    assertCaught(
        Rule.SESSION_ORDER,
        (s, lie) -> {
          s.node = lie ? Exchange.JAVA_CLIENT : 1;
          for (int i = 0; i < 2; i++) {
            s.entries.add(
                new Exchange(
                    s.node,
                    s.nowNanos + i,
                    s.nowNanos + 10,
                    s.operation("a", claiming()),
                    emptyClaim(10 - i).build()));
          }
        });
  }

  @Test
  void catchesAnAnswerWithoutAMajority() throws IOException {
    assertCaught(
        Rule.MAJORITY,
        (s, lie) -> {
          long fromNanos = s.nowNanos;
          s.claim("a");
          s.entries.add(new Blackout(fromNanos, s.nowNanos + (lie ? 1 : -1)));
        });
  }

  @Test
  void catchesViewsThatDiffer() throws IOException {
    assertCaught(
        Rule.VIEWS,
        (s, lie) -> {
          s.report(1, 5, "d", view(1, "n1", "n2"));
          s.report(2, 5, "d", view(1, "n1", lie ? "n3" : "n2"));
        });
  }

  @Test
  void catchesAViewWithoutAMajorityOfTheLast() throws IOException {
    assertCaught(
        Rule.VIEWS,
        (s, lie) -> {
          s.report(1, 5, "d", view(1, "n1", "n2"), view(2, "n1", lie ? "n3" : "n2"));
        });
  }

  @Test
  void catchesDigestsThatDiffer() throws IOException {
    assertCaught(
        Rule.DIGESTS,
        (s, lie) -> {
          s.report(1, 5, "d");
          s.report(2, 5, lie ? "other" : "d");
        });
  }

  @Test
  void catchesADirectoryWhoseReplicasDiffer() throws IOException {
    assertCaught(Rule.DIGESTS, (s, lie) -> s.reportDirectory(2, lie ? "other" : "final"));
  }

  @Test
  void catchesAReplicaThatEndsElsewhere() throws IOException {
    assertCaught(
        Rule.DIGESTS,
        (s, lie) -> {
          s.settle();
          s.report(3, lie ? 999 : 1_000, "final");
        });
  }

  @Test
  void catchesAnOperationLeftUndecided() throws IOException {
    assertCaught(
        Rule.PROGRESS,
        (s, lie) -> {
          s.refuse(s.operation("a", claiming()), lie ? OUTCOME_UNKNOWN : NO_QUORUM);
        });
  }

  @Test
  void failsARunThatDidNotFinish() throws IOException {
    assertThat(new Story().audit(scratch.resolve("record")).examples())
        .containsOnlyKeys(Rule.PROGRESS);
  }

  @Test
  void saysWhatAnExpiredOperationLeftUnchecked() throws IOException {
    Story story = new Story();
    Request claim = story.operation("a", claiming());
    story.refuse(claim, OUTCOME_UNKNOWN);
    story.pass(2 * Story.WINDOW_MILLIS);
    story.refuse(claim, OPERATION_EXPIRED);
    story.settle();

    assertThat(story.audit(scratch.resolve("record")).gaps())
        .singleElement()
        .asString()
        .startsWith("z was replayed only up to");
  }

  @Test
  void refusesAFileThatIsNoRecord() throws IOException {
    Path file = Files.writeString(scratch.resolve("other"), "something else");

    assertThatThrownBy(() -> Audit.of(file)).hasMessageContaining("is not a whole record");
  }

  private void assertCaught(Rule rule, Plot plot) throws IOException {
    assertThat(audit(plot, false).examples()).isEmpty();
    assertThat(audit(plot, true).examples()).containsKey(rule);
  }

  private Findings audit(Plot plot, boolean lie) throws IOException {
    Story story = new Story();
    plot.tell(story, lie);
    if (story.entries.stream().noneMatch(Settled.class::isInstance)) {
      story.settle();
    }
    return story.audit(scratch.resolve("record"));
  }

  private static Reply.Builder emptyClaim(long position) {
    return Reply.newBuilder().setPosition(position).setClaims(Claims.getDefaultInstance());
  }

  private static View view(long id, String... members) {
    return new View(id, id, List.of(members), members[0], "a reason", "at " + id);
  }
}
