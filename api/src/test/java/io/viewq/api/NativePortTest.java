package io.viewq.api;

import static io.viewq.api.NativeSocket.frame;
import static io.viewq.api.NativeSocket.ping;
import static io.viewq.api.NativeSocket.read;
import static io.viewq.api.NativeSocket.waitingClaim;
import static io.viewq.api.TestPorts.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.viewq.api.FakeBackend.Call;
import io.viewq.protocol.Framing;
import io.viewq.protocol.Limits;
import io.viewq.protocol.Replies;
import io.viewq.protocol.wire.Abandon;
import io.viewq.protocol.wire.ClaimedTask;
import io.viewq.protocol.wire.Claims;
import io.viewq.protocol.wire.Completed;
import io.viewq.protocol.wire.DescribeCluster;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.Resolved;
import io.viewq.rows.RowWriter;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class NativePortTest {
  @AutoClose private final TestPorts node = new TestPorts();

  @Test
  void anotherVersionIsToldOursAndTurnedAway() throws Exception {
    NativeSocket client = node.ungreeted();
    client.out.writeInt(Framing.PREAMBLE + 1);
    client.send(read(1));

    assertThat(client.in.readInt()).isEqualTo(Framing.PREAMBLE);
    assertThat(client.in.read()).isNegative();
    assertThat(node.backend.calls).isEmpty();
  }

  @Test
  void repliesComeInAnyOrderWithTheirIdsAndTheSequencer() throws Exception {
    NativeSocket client = node.greeted().send(read(1)).send(read(-2));
    Call first = node.backend.nextCall();
    node.backend.nextCall().reply(Reply.newBuilder().setPosition(20));
    first.reply(Reply.newBuilder().setPosition(10));

    Reply.Builder expected = Reply.newBuilder().setSequencer(FakeBackend.SEQUENCER);
    assertThat(client.receive()).isEqualTo(expected.setId(-2).setPosition(20).build());
    assertThat(client.receive()).isEqualTo(expected.setId(1).setPosition(10).build());
  }

  @Test
  void aWatchedNodeIsToldOfOnceWhetherItIsDoubtedNowOrLater() throws Exception {
    node.backend.doubt(4);
    NativeSocket client = node.greeted();
    for (int watched : List.of(2, 3)) {
      assertThat(client.send(watch(watched)).receive().hasCluster()).isTrue();
    }

    List.of(5, 3, 3, 2).forEach(node.backend::doubt);

    assertThat(client.receive()).isEqualTo(Reply.newBuilder().setDoubted(3).build());
    assertThat(client.receive().getDoubted()).isEqualTo(2);
    client.send(watch(4));
    assertThat(List.of(client.receive(), client.receive()))
        .extracting(Reply::getDoubted)
        .containsExactlyInAnyOrder(0, 4);
  }

  /** The sizes lie around those at which a nested message's length needs another byte. */
  @Test
  void aStoredResultIsSentAsItsReply() throws Exception {
    NativeSocket client = node.greeted();
    for (int bytes :
        IntStream.concat(IntStream.range(100, 130), IntStream.range(16_360, 16_390)).toArray()) {
      ByteString payload = ByteString.copyFromUtf8("1".repeat(bytes));
      ClaimedTask.Builder task =
          ClaimedTask.newBuilder()
              .setId("t")
              .setQueue("q")
              .setPriority(-1)
              .setAttempt(2)
              .setToken(300);
      boolean isLean = bytes % 10 == 0;
      client.send(read(bytes).setWithoutPayloads(isLean));

      // At position 9 a completion has claimed one task, which has no lease left and no lock.
      RowWriter stored = new RowWriter().unsigned(9).unsigned(3).flag(true).unsigned(1);
      stored.text("t").text("q").bytes(payload).signed(-1).unsigned(2).unsigned(300).unsigned(0);
      node.backend.nextCall().caller().replyStored(stored.optionalText(null).finish());

      task.setPayload(isLean ? ByteString.copyFromUtf8("null") : payload);
      assertThat(client.receive())
          .isEqualTo(
              Reply.newBuilder()
                  .setId(bytes)
                  .setPosition(9)
                  .setSequencer(FakeBackend.SEQUENCER)
                  .setCompleted(Completed.newBuilder().setNext(Claims.newBuilder().addTasks(task)))
                  .build());
    }
  }

  @Test
  void aStoredRefusalIsSentWithItsWords() throws Exception {
    NativeSocket client = node.greeted().send(read(1));
    ByteString wordless = Replies.failure(ErrorCode.STALE_TOKEN, "").toByteString();

    node.backend
        .nextCall()
        .caller()
        .replyStored(new RowWriter().unsigned(9).unsigned(4).bytes(wordless).finish());

    assertThat(client.receive().getFailure().getMessage()).contains("not the task's current token");
  }

  @Test
  void payloadsAreLeftOutOnRequest() throws Exception {
    ClaimedTask task =
        ClaimedTask.newBuilder().setToken(5).setPayload(ByteString.copyFromUtf8("[1]")).build();
    Reply.Builder claimed = Reply.newBuilder().setClaims(Claims.newBuilder().addTasks(task));
    NativeSocket client = node.greeted().send(read(1).setWithoutPayloads(true));

    node.backend
        .nextCall()
        .reply(Reply.newBuilder().setResolved(Resolved.newBuilder().setOriginal(claimed)));

    assertThat(client.receive().getResolved().getOriginal().getClaims().getTasksList())
        .containsExactly(task.toBuilder().setPayload(ByteString.copyFromUtf8("null")).build());
  }

  private static Request.Builder watch(int node) {
    return Request.newBuilder()
        .setDescribeCluster(DescribeCluster.newBuilder().setWatchedNode(node));
  }

  @Test
  void requestsKeepTheirOrderAndRepliesFromManyThreadsAllArrive() throws Exception {
    int requests = 10_000;
    NativeSocket client = node.greeted();
    List<Call> calls = new ArrayList<>();
    for (int id = 0; id < requests; id++) {
      client.send(read(id));
    }
    for (int id = 0; id < requests; id++) {
      calls.add(node.backend.nextCall());
      assertThat(calls.getLast().request().getId()).isEqualTo(id);
    }

    calls.parallelStream()
        .forEach(call -> call.reply(Reply.newBuilder().setPosition(call.request().getId())));

    Set<Long> answered = new HashSet<>();
    for (int i = 0; i < requests; i++) {
      Reply reply = client.receive();
      assertThat(reply.getPosition()).isEqualTo(reply.getId());
      answered.add(reply.getId());
    }
    assertThat(answered).hasSize(requests);
  }

  @Test
  void aFrameMayArriveByteByByte() throws Exception {
    NativeSocket client = node.greeted();
    for (byte b : frame(ping(5).build().toByteArray())) {
      client.out.write(b);
      node.settle();
    }

    assertThat(client.receive())
        .isEqualTo(Reply.newBuilder().setId(5).setCluster(FakeBackend.MAP).build());
  }

  @Test
  void abandoningAndClosingEndWaitingClaims() throws Exception {
    NativeSocket client = node.greeted().send(waitingClaim(1)).send(waitingClaim(2));
    Call abandoned = node.backend.nextCall();
    Call kept = node.backend.nextCall();

    client.send(Request.newBuilder().setId(3).setAbandon(Abandon.newBuilder().setId(1)));
    assertThat(client.send(ping(4)).receive().getId()).isEqualTo(4);
    assertThat(abandoned.caller().isGone()).isTrue();
    assertThat(kept.caller().isGone()).isFalse();

    client.close();
    eventually(kept.caller()::isGone);
  }

  @Test
  void twoClaimsCannotWaitUnderOneId() throws Exception {
    NativeSocket client = node.greeted().send(waitingClaim(1)).send(waitingClaim(1));

    assertRefused(client, 1, ErrorCode.INVALID_REQUEST);
  }

  @Test
  void badFramesAreRefusedByIdAndTheConnectionGoesOn() throws Exception {
    NativeSocket client = node.greeted();

    assertRefused(client.send(read(7).clearZone()), 7, ErrorCode.INVALID_REQUEST);
    client.out.write(frame(new byte[] {0x08, 8, 0x12, 1, (byte) 0xff}));
    assertRefused(client, 8, ErrorCode.INVALID_REQUEST);
    client.out.write(frame(new byte[0]));
    assertRefused(client, 0, ErrorCode.INVALID_REQUEST);
    client.send(read(9).setZone("z".repeat(2 * Limits.REQUEST_BYTES)));
    assertRefused(client, 9, ErrorCode.TOO_LARGE);

    assertThat(client.send(ping(10)).receive().hasCluster()).isTrue();
    assertThat(node.backend.calls).isEmpty();
  }

  private static void assertRefused(NativeSocket client, long id, ErrorCode code) throws Exception {
    Reply reply = client.receive();
    assertThat(reply.getId()).isEqualTo(id);
    assertThat(reply.getFailure().getCode()).isEqualTo(code);
  }
}
