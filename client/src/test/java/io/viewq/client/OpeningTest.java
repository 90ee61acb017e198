package io.viewq.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.viewq.client.FakeNode.Received;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.Failure;
import io.viewq.protocol.wire.OpenSession;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.SessionOpened;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An opening names the generation that it replaces, and learns it from a refusal. */
class OpeningTest extends ScriptedTest {
  private static final Reply.Builder OPENED =
      Reply.newBuilder().setSessionOpened(SessionOpened.newBuilder().setSession("s"));

  @BeforeEach
  void scriptOpenings() {
    cluster.answersOpenings = false;
  }

  @Test
  void itIsSentAgainUnderItsKeyWithEachGenerationThatItIsTold() throws Exception {
    var session = cluster.client().build().zone("dock").openSession("robot").start();
    Received copy = cluster.next();
    OpenSession first = openingIn(copy);
    assertThat(first.hasReplaces()).isTrue();
    assertThat(first.getReplaces()).isZero();

    for (long generation : new long[] {7, 9, 0}) {
      copy.answer(mismatch(generation));
      copy = cluster.next();
      assertThat(openingIn(copy)).isEqualTo(first.toBuilder().setReplaces(generation).build());
    }
    copy.answer(OPENED.clone());

    assertThat(session.get().id()).isEqualTo("s");
  }

  @Test
  void theRefusalOfAnyHedgedCopyCounts() throws Exception {
    ViewqClient client = cluster.client().minHedgeDelay(Duration.ofMillis(50)).build();
    var session = client.zone("dock").openSession("robot").start();
    Received slow = cluster.next();
    cluster.next();

    slow.answer(mismatch(7));

    cluster.next(copy -> openingIn(copy).getReplaces() == 7).answer(OPENED.clone());
    assertThat(session.get().id()).isEqualTo("s");
  }

  @Test
  void oneThatWasGivenUpIsNotSentAgain() throws Exception {
    Zone zone = cluster.client().build().zone("dock");
    var givenUp = zone.openSession("robot").start();
    Received late = cluster.next();
    givenUp.cancel(true);
    var read = zone.queues().start();
    Received question = cluster.next();

    late.answer(mismatch(7));
    question.answer(Reply.newBuilder());
    read.get();

    var _ = zone.task("t").start();
    assertThat(cluster.next().request().hasGetTask()).isTrue();
  }

  @Test
  void aCallerThatNamesAGenerationItselfGetsTheRefusal() throws Exception {
    OpenSession.Builder open = OpenSession.newBuilder().setWorker("robot").setReplaces(3);
    Request request = Request.newBuilder().setZone("dock").setOpenSession(open).build();
    var call = cluster.client().build().call(request).start();

    Received copy = cluster.next();
    assertThat(openingIn(copy).getReplaces()).isEqualTo(3);
    copy.answer(mismatch(7));

    assertThatThrownBy(call::get)
        .cause()
        .isInstanceOfSatisfying(
            ViewqException.class,
            refusal -> assertThat(refusal.reply().getFailure().getGeneration()).isEqualTo(7));
  }

  private static OpenSession openingIn(Received copy) {
    return copy.request().getOpenSession();
  }

  private static Reply.Builder mismatch(long generation) {
    return Reply.newBuilder()
        .setFailure(
            Failure.newBuilder().setCode(ErrorCode.GENERATION_MISMATCH).setGeneration(generation));
  }
}
