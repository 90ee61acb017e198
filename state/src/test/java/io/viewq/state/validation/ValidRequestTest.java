package io.viewq.state.validation;

import static io.viewq.protocol.Limits.EXACT_INTEGER;
import static io.viewq.protocol.Limits.PAYLOAD_BYTES;
import static io.viewq.state.validation.Samples.claim;
import static io.viewq.state.validation.Samples.enqueue;
import static io.viewq.state.validation.Samples.inZone;
import static io.viewq.state.validation.Samples.request;
import static io.viewq.state.validation.Samples.task;
import static io.viewq.state.validation.Samples.write;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import io.viewq.protocol.wire.Cancel;
import io.viewq.protocol.wire.Claim;
import io.viewq.protocol.wire.Complete;
import io.viewq.protocol.wire.Configure;
import io.viewq.protocol.wire.DescribeCluster;
import io.viewq.protocol.wire.GetQueue;
import io.viewq.protocol.wire.GetTask;
import io.viewq.protocol.wire.GetWorker;
import io.viewq.protocol.wire.ListQueues;
import io.viewq.protocol.wire.ListTasks;
import io.viewq.protocol.wire.NewTask;
import io.viewq.protocol.wire.OpenSession;
import io.viewq.protocol.wire.Release;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.Resolve;
import io.viewq.protocol.wire.TaskState;
import io.viewq.protocol.wire.Update;
import io.viewq.protocol.wire.Write;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Function;
import java.util.function.LongFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ValidRequestTest {
  private static final String VALID = "valid";
  private static final String INVALID = "INVALID_REQUEST";
  private static final String TOO_LARGE = "TOO_LARGE";

  @Test
  void everyNameFollowsOneRule() {
    List<Function<String, Request.Builder>> places =
        List.of(
            name -> request(enqueue(task("0"))).setZone(name),
            name -> request(enqueue(task("0").setId(name))),
            name -> request(enqueue(task("0").setLock(name))),
            name -> request(enqueue(task("0").setReplyTo(name))),
            name -> request(write().setClaim(claim().addQueues(name))),
            name -> request(write().setCancel(Cancel.newBuilder().setTask(name))),
            name -> request(write().setUpdate(Update.newBuilder().setTask("a").setQueue(name))),
            name -> request(write().setConfigure(Configure.newBuilder().setQueue(name))),
            name -> inZone().setGetTask(GetTask.newBuilder().setTask(name)),
            name -> inZone().setGetQueue(GetQueue.newBuilder().setQueue(name)),
            name -> inZone().setGetWorker(GetWorker.newBuilder().setWorker(name)),
            name -> inZone().setListTasks(listing().setQueue(name)));
    for (Function<String, Request.Builder> place : places) {
      for (String name : List.of(" ", "a/b", "x".repeat(200), "é".repeat(100), "🤖".repeat(50))) {
        assertThat(verdict(place.apply(name))).isEqualTo(VALID);
      }
      for (String name : List.of("", "a\n", "\0", "\177", "\205")) {
        assertThat(verdict(place.apply(name))).startsWith(INVALID);
      }
      for (String name : List.of("x".repeat(201), "倉".repeat(67))) {
        assertThat(verdict(place.apply(name))).startsWith(TOO_LARGE);
      }
    }
  }

  @Test
  void aReplyTasksIdCanBeReferredToButNotTaken() {
    assertThat(verdict(write().setCancel(Cancel.newBuilder().setTask("reply\1z9"))))
        .isEqualTo(VALID);
    assertThat(verdict(write().setCancel(Cancel.newBuilder().setTask("reply\1\n"))))
        .startsWith(INVALID);
    assertThat(verdict(enqueue(task("0").setId("reply\1z9"))))
        .contains("In `tasks[0]`: `id` has the control character U+0001");
  }

  @Test
  void numbersAreValidExactlyUpToTheirLimits() {
    assertRange(-EXACT_INTEGER, EXACT_INTEGER, n -> enqueue(task("0").setPriority(n)));
    assertRange(0, EXACT_INTEGER, n -> enqueue(task("0").setDelayMs(n)));
    assertRange(1, EXACT_INTEGER, n -> write().setClaim(claim().setLeaseMs(n)));
    assertRange(1, 1_000, n -> write().setClaim(claim().setMax((int) n)));
    assertRange(0, 60_000, n -> write().setClaim(claim()).setWaitMs((int) n));
    assertRange(1, 1_000, n -> enqueue((int) n, task("0")));
    assertRange(1, Long.MAX_VALUE, n -> enqueue(task("0")).setSeq(n));
    assertRange(0, 4, n -> enqueue(task("0")).setSeq(5).setAfter(n));
    assertRange(0, 0, n -> enqueue(task("0")).setWaitMs((int) n));
    assertRange(
        1, Integer.MAX_VALUE, n -> write().setConfigure(configure().setMaxAttempts((int) n)));
    assertRange(0, 1, n -> write().setConfigure(configure().setOnOverdueValue((int) n)));
    assertRange(
        1,
        32,
        n -> write().setClaim(Claim.newBuilder().addAllQueues(Collections.nCopies((int) n, "q"))));
  }

  @Test
  void aTaskHasUpToEightDifferentLocks() {
    List<String> eight = List.of("a", "b", "c", "d", "e", "f", "g", "h");

    assertThat(verdict(enqueue(task("0").addAllLocks(eight).addAfter("x")))).isEqualTo(VALID);
    assertThat(verdict(enqueue(task("0").addAllLocks(eight).addLocks("i"))))
        .contains("`locks` has 9 entries");
    assertThat(verdict(enqueue(task("0").addLocks("a").addLocks("b").addLocks("a"))))
        .contains("'a' twice");
    assertThat(verdict(enqueue(task("0").addLocks("a").addLocks(""))))
        .contains("`locks` is missing or empty");
    assertThat(verdict(enqueue(task("0").addLocks("a").setLock("b")))).contains("not both");
  }

  @Test
  void aCapacityGoesWithALockAndNothingElse() {
    Configure aisle = Configure.newBuilder().setLock("aisle").setCapacity(3).build();

    assertRange(0, 1_000_000, n -> write().setConfigure(aisle.toBuilder().setCapacity((int) n)));
    for (Configure.Builder wrong :
        List.of(
            aisle.toBuilder().clearLock(),
            aisle.toBuilder().clearCapacity(),
            aisle.toBuilder().setLock(""),
            aisle.toBuilder().setQueue("q"),
            aisle.toBuilder().setPaused(false),
            configure().setCapacity(3))) {
      assertThat(verdict(write().setConfigure(wrong))).startsWith(INVALID);
    }
  }

  @Test
  void bytesAreValidExactlyUpToTheirLimits() {
    String largest = '"' + "x".repeat(PAYLOAD_BYTES - 2) + '"';
    Complete.Builder complete =
        Complete.newBuilder().setTask("a").setResult(ByteString.copyFromUtf8(largest + " "));
    Release.Builder release = Release.newBuilder().setTask("a").setReason("x".repeat(4_097));

    assertThat(verdict(enqueue(15, task(largest)))).isEqualTo(VALID);
    assertThat(verdict(enqueue(16, task(largest)))).startsWith(TOO_LARGE);
    assertThat(verdict(enqueue(task(largest + " ")))).startsWith(TOO_LARGE);
    assertThat(verdict(write().setComplete(complete))).startsWith(TOO_LARGE);
    assertThat(verdict(write().setRelease(release))).startsWith(TOO_LARGE);
  }

  @Test
  void anyOneJsonValueIsAPayload() {
    for (String payload :
        List.of(
            " null\n",
            "{\"a\":1,\"a\":2}",
            "{\"\\ud83e\\udd16\":\"\\udc00\"}",
            "9".repeat(PAYLOAD_BYTES),
            "{\"" + "k".repeat(100_000) + "\":0}",
            "[".repeat(64) + "]".repeat(64))) {
      assertThat(verdict(enqueue(task(payload)))).isEqualTo(VALID);
    }
    assertThat(verdict(enqueue(task("[".repeat(65) + "]".repeat(65))))).contains("nested over 64");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        " ",
        "1 2",
        "{}{}",
        "[",
        "[1",
        "{\"a\":",
        "]",
        "1]",
        "1,",
        "[1,]",
        "{\"a\"}",
        "01",
        "1.",
        "-",
        "+1",
        "NaN",
        "nul",
        "truex",
        "'a'",
        "\"a",
        "\"\n\"",
        "\"\\x\"",
        "1//",
        "\ufeff1",
        "1\0",
        "\0001",
        "1,\"token\":2",
        "\0361"
      })
  void anythingElseIsNoPayload(String payload) {
    assertThat(verdict(enqueue(task(payload)))).startsWith(INVALID).contains("`payload`");
  }

  @ParameterizedTest
  @ValueSource(strings = {"22ff22", "22c0af22", "22eda08022", "22f490808022", "22e58022"})
  void aPayloadIsStrictUtf8(String hex) {
    ByteString payload = ByteString.copyFrom(HexFormat.of().parseHex(hex));

    assertThat(verdict(enqueue(NewTask.newBuilder().setPayload(payload)))).contains("UTF-8");
  }

  @Test
  void unknownFieldsAreRefusedAtEveryLevel() throws Exception {
    Complete.Builder complete = Complete.newBuilder().setTask("a").setNext(withUnknown(claim()));
    for (Request.Builder request :
        List.of(
            withUnknown(request(enqueue(task("0")))),
            request(withUnknown(enqueue(task("0")))),
            request(enqueue(withUnknown(task("0")))),
            request(write().setComplete(complete)),
            inZone().setListQueues(withUnknown(ListQueues.newBuilder())))) {
      assertThat(verdict(request)).contains("a field that this node does not know");
    }
  }

  @Test
  void requestsOtherThanWritesAreCheckedToo() {
    assertThat(verdict(inZone())).startsWith(INVALID);
    assertThat(verdict(write())).startsWith(INVALID);
    assertThat(verdict(inZone().setResolve(Resolve.newBuilder().setSeq(1)))).startsWith(INVALID);
    assertThat(verdict(inZone().setOpenSession(OpenSession.newBuilder()))).isEqualTo(VALID);
    assertThat(verdict(inZone().setOpenSession(OpenSession.newBuilder().setWorker("\n"))))
        .startsWith(INVALID);
    assertThat(verdict(inZone().setListTasks(listing().setLimit(1_001)))).startsWith(INVALID);
    assertThat(verdict(inZone().setListTasks(listing().setStateValue(99)))).startsWith(INVALID);
    assertThat(verdict(inZone().setListTasks(listing().setState(TaskState.COMPLETED))))
        .startsWith(INVALID);
    assertThat(verdict(Request.newBuilder().setDescribeCluster(DescribeCluster.newBuilder())))
        .isEqualTo(VALID);
  }

  private static void assertRange(long min, long max, LongFunction<Write.Builder> write) {
    assertThat(verdict(write.apply(min))).isEqualTo(VALID);
    assertThat(verdict(write.apply(max))).isEqualTo(VALID);
    assertThat(verdict(write.apply(min - 1))).startsWith(INVALID);
    assertThat(verdict(write.apply(max + 1))).startsWith(INVALID);
  }

  private static <B extends MessageLite.Builder> B withUnknown(B message) throws Exception {
    message.mergeFrom(new byte[] {(byte) 0xf8, 0x07, 1});
    return message;
  }

  private static Configure.Builder configure() {
    return Configure.newBuilder().setQueue("q");
  }

  private static ListTasks.Builder listing() {
    return ListTasks.newBuilder().setQueue("q").setState(TaskState.READY);
  }

  private static String verdict(Write.Builder write) {
    return verdict(request(write));
  }

  private static String verdict(Request.Builder request) {
    try {
      ValidRequest.of(request.build());
      return VALID;
    } catch (InvalidRequestException e) {
      return e.reply().getFailure().getCode().name() + " " + e.getMessage();
    }
  }
}
