package io.viewq.state.validation;

import static io.viewq.state.validation.Samples.claim;
import static io.viewq.state.validation.Samples.enqueue;
import static io.viewq.state.validation.Samples.request;
import static io.viewq.state.validation.Samples.task;
import static io.viewq.state.validation.Samples.write;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.viewq.protocol.wire.Cancel;
import io.viewq.protocol.wire.ClaimTask;
import io.viewq.protocol.wire.Complete;
import io.viewq.protocol.wire.Configure;
import io.viewq.protocol.wire.Expected;
import io.viewq.protocol.wire.Extend;
import io.viewq.protocol.wire.OnOverdue;
import io.viewq.protocol.wire.Release;
import io.viewq.protocol.wire.Requeue;
import io.viewq.protocol.wire.TaskState;
import io.viewq.protocol.wire.Update;
import io.viewq.protocol.wire.Write;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FingerprintTest {
  /** These are on users' disks: a change here would turn their retries into mismatches. */
  @Test
  void fingerprintsNeverChange() {
    String payload = "{\"bin\":[7.0,true,null],\"é\":\"🤖\"}";
    Stream<Write.Builder> writes =
        Stream.of(
            enqueue(
                task(payload)
                    .setId("a")
                    .setPriority(-1)
                    .setDelayMs(2)
                    .setLock("l")
                    .setReplyTo("r")),
            write().setClaim(claim().setMax(2).setLeaseMs(3)),
            write().setClaimTask(ClaimTask.newBuilder().setTask("a").setLeaseMs(3)),
            write()
                .setComplete(complete().setResult(ByteString.copyFromUtf8("1")).setNext(claim())),
            write().setRequeue(requeue().setDelayMs(2).setPriority(3).setReason("r")),
            write().setExtend(Extend.newBuilder().setTask("a").setToken(1).setLeaseMs(2)),
            write().setCancel(Cancel.newBuilder().setTask("a")),
            write().setRelease(Release.newBuilder().setTask("a").setReason("r")),
            write().setUpdate(Update.newBuilder().setTask("a").setPriority(1).setQueue("q")),
            write()
                .setConfigure(
                    configure()
                        .setPaused(true)
                        .setLeaseMs(1)
                        .setMaxAttempts(2)
                        .setOnOverdue(OnOverdue.REQUEUE)));

    assertThat(writes.map(write -> Long.toHexString(fingerprint(write))))
        .containsExactly(
            "dde338b4f15466a0",
            "f67e52797c79db7e",
            "e62cee04f935d780",
            "65d7cb7097f071f5",
            "8c8d75840486e418",
            "ed72cd738b1ce76f",
            "84f8456602a8dfbf",
            "f95ed9ea11dd4999",
            "7fbc6e0a8a4bdfc5",
            "48e294726325f6df");
  }

  @Test
  void whatDoesNotChangeTheMeaningDoesNotChangeTheFingerprint() {
    assertThat(fingerprint(write().setClaim(claim().setMax(1)).setWaitMs(9).setAfter(2)))
        .isEqualTo(fingerprint(write().setClaim(claim())));
    assertThat(
            fingerprint(
                enqueue(task(" { \"\\u0062\" : [ {\"d\":1, \"c\":2} ],\n\"a\":\"\\/\\u00e9\" }"))))
        .isEqualTo(fingerprint(enqueue(task("{\"a\":\"/é\",\"b\":[{\"c\":2,\"d\":1}]}"))));
  }

  @Test
  void commandsThatDifferHaveDifferentFingerprints() {
    List<Write.Builder> writes =
        List.of(
            enqueue(task("0")),
            enqueue(2, task("0")),
            write()
                .setEnqueue(enqueue(task("0")).getEnqueue().toBuilder().setReopenCancelled(true)),
            enqueue(task("0").setId("a")),
            enqueue(task("0").setLock("a")),
            enqueue(task("0").setReplyTo("a")),
            enqueue(task("0").setPriority(1)),
            enqueue(task("0").setDelayMs(1)),
            write().setClaim(claim().addQueues("a").addQueues("bc")),
            write().setClaim(claim().addQueues("ab").addQueues("c")),
            write().setClaim(claim().addQueues("c").addQueues("ab")),
            write().setComplete(complete()),
            write().setComplete(complete().setToken(2)),
            write().setComplete(complete().setResult(ByteString.copyFromUtf8("null"))),
            write().setComplete(complete().setNext(claim())),
            write().setRequeue(requeue()),
            write().setRequeue(requeue().setPriority(0)),
            write().setCancel(Cancel.newBuilder().setTask("a")),
            write().setRelease(Release.newBuilder().setTask("a")),
            release(Expected.newBuilder().setHolder("a")),
            release(Expected.newBuilder().setAttempt(1)),
            release(Expected.newBuilder().setEpisode(1)),
            release(Expected.newBuilder().setEpisode(2)),
            release(Expected.newBuilder().setCancelRequested(true)),
            release(Expected.newBuilder().setCancelRequested(false)),
            release(Expected.newBuilder().setState(TaskState.DEAD)),
            release(Expected.newBuilder().setState(TaskState.OVERDUE)),
            write().setClaimTask(ClaimTask.newBuilder().setTask("a")),
            write().setConfigure(configure()),
            write().setConfigure(configure().setPaused(false)),
            write().setConfigure(configure().setOnOverdue(OnOverdue.HOLD)));

    assertThat(writes.stream().map(FingerprintTest::fingerprint)).doesNotHaveDuplicates();
  }

  @Test
  void smallPayloadsThatDifferHaveDifferentFingerprints() {
    List<String> payloads =
        new ArrayList<>(List.of("1", "1.0", "\"1\"", "\"\"", "\"\\u0000\"", "null", "[]", "{}"));
    for (int width : new int[] {8, 150}) {
      List<String> parts = List.copyOf(payloads.subList(0, width));
      for (String first : parts) {
        payloads.addAll(List.of("[%s]".formatted(first), "{\"a\":%s}".formatted(first)));
        for (String second : parts) {
          payloads.add("[%s,%s]".formatted(first, second));
          payloads.add("{\"a\":%s,\"a\":%s}".formatted(first, second));
          payloads.add("{\"a\":%s,\"b\":%s}".formatted(first, second));
        }
      }
    }
    List<String> distinct = payloads.stream().distinct().toList();

    assertThat(distinct.stream().map(json -> fingerprint(enqueue(task(json)))).distinct().count())
        .isGreaterThan(40_000)
        .isEqualTo(distinct.size());
  }

  private static Write.Builder release(Expected.Builder expected) {
    return write().setRelease(Release.newBuilder().setTask("a").setExpect(expected));
  }

  private static Complete.Builder complete() {
    return Complete.newBuilder().setTask("a").setToken(1);
  }

  private static Requeue.Builder requeue() {
    return Requeue.newBuilder().setTask("a").setToken(1);
  }

  private static Configure.Builder configure() {
    return Configure.newBuilder().setQueue("q");
  }

  private static long fingerprint(Write.Builder write) {
    try {
      return ValidRequest.of(request(write).build()).fingerprint();
    } catch (InvalidRequestException e) {
      throw new AssertionError(e);
    }
  }
}
