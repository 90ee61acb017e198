package io.viewq.service;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.group.Group;
import io.viewq.protocol.Limits;
import io.viewq.protocol.wire.ClaimedTask;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Request;
import io.viewq.state.LogMessage;
import io.viewq.state.RequestTiming;
import io.viewq.state.StateReplies;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** No valid request can stop a replica, go unanswered, or have a reply that cannot be sent. */
class ExtremeRequestsTest {
  /** {@code -Dseeds=N} tries more. */
  private static final int SEEDS = Integer.getInteger("seeds", 3);

  private static final int REQUESTS = 600;

  /** Below the largest frame that nodes pass to each other, which is below a client's. */
  private static final int MAX_REPLY_BYTES = 17 << 20;

  private final Set<Reply.KindCase> kinds = EnumSet.noneOf(Reply.KindCase.class);
  private final Set<ErrorCode> errors = EnumSet.noneOf(ErrorCode.class);
  private int largestReplyBytes;

  @Test
  void everyValidRequestIsAnsweredAndTheReplicasAgree() {
    for (int seed = 0; seed < SEEDS; seed++) {
      try {
        run(seed);
      } catch (RuntimeException | Error e) {
        throw new AssertionError("seed " + seed, e);
      }
    }

    assertThat(EnumSet.complementOf(EnumSet.copyOf(kinds)))
        .containsOnly(Reply.KindCase.CLUSTER, Reply.KindCase.KIND_NOT_SET);
    assertThat(errors)
        .contains(
            ErrorCode.TASK_NOT_FOUND,
            ErrorCode.STALE_TOKEN,
            ErrorCode.TASK_UNAVAILABLE,
            ErrorCode.INVALID_REQUEST,
            ErrorCode.OPERATION_MISMATCH,
            ErrorCode.OPERATION_EXPIRED,
            ErrorCode.SESSION_EXPIRED,
            ErrorCode.OUT_OF_ORDER);
    assertThat(largestReplyBytes).isBetween(Limits.REQUEST_BYTES, MAX_REPLY_BYTES);
  }

  private void run(long seed) {
    Random random = new Random(seed);
    FakeGroup group = new FakeGroup();
    ExtremeRequests requests = new ExtremeRequests(seed);
    List<Client> waiting = new ArrayList<>();
    for (int i = 0; i < REQUESTS; i++) {
      if (i == REQUESTS * 3 / 4) {
        group.beginEra();
      }
      FakeGroup.Node node = group.nodes.get(random.nextInt(group.nodes.size()));
      Request request = requests.next();
      assertThat(
              new LogMessage(LogMessage.Kind.REQUEST, 0, RequestTiming.NONE, 0, request).encode())
          .hasSizeLessThan(Group.MAX_MESSAGE_BYTES);
      Client client = node.send(request);
      if (request.getWrite().getWaitMs() > 0) {
        waiting.add(client);
      } else {
        check(client.answer());
        requests.learn(request, client.answer());
      }
      group.leap(random.nextInt(100) == 0 ? FakeGroup.RETRY_WINDOW_MILLIS * 2 : random.nextInt(3));
    }
    group.leap(Limits.WAIT_MILLIS);
    waiting.forEach(client -> check(client.answer()));

    group.b.restart();
    assertThat(group.nodes)
        .extracting(node -> node.dispatcher.resultDigest())
        .containsOnly(group.a.dispatcher.resultDigest());
  }

  private void check(Reply reply) {
    kinds.add(reply.getKindCase());
    largestReplyBytes = Math.max(largestReplyBytes, reply.getSerializedSize());
    Reply result = reply.hasResolved() ? reply.getResolved().getOriginal() : reply;
    if (result.hasFailure()) {
      errors.add(result.getFailure().getCode());
      assertThat(result.getFailure().getMessage()).isNotEmpty();
    }
    for (ClaimedTask task : StateReplies.claimedIn(result)) {
      assertThat(task.getPayload().isValidUtf8()).isTrue();
      assertThat(task.getLeaseMs()).isBetween(1L, Limits.EXACT_INTEGER);
    }
  }
}
