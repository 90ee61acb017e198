package io.viewq.api.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.viewq.protocol.Replies;
import io.viewq.protocol.wire.ClaimedTask;
import io.viewq.protocol.wire.Claims;
import io.viewq.protocol.wire.Completed;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.Failure;
import io.viewq.protocol.wire.QueueInfo;
import io.viewq.protocol.wire.QueueSettings;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Resolved;
import io.viewq.protocol.wire.TaskInfo;
import io.viewq.protocol.wire.TaskPage;
import io.viewq.protocol.wire.TaskState;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReplyJsonTest {
  @ParameterizedTest
  @CsvSource({
    "INVALID_REQUEST,400,false",
    "UNAUTHENTICATED,401,false",
    "FORBIDDEN,403,false",
    "TASK_NOT_FOUND,404,false",
    "STALE_TOKEN,409,false",
    "TASK_UNAVAILABLE,409,false",
    "OPERATION_ABORTED,409,false",
    "SESSION_SUPERSEDED,410,false",
    "OPERATION_EXPIRED,410,false",
    "SESSION_EXPIRED,410,false",
    "TOO_LARGE,413,false",
    "OPERATION_MISMATCH,422,false",
    "OVERLOADED,429,true",
    "NO_QUORUM,503,true",
    "OUTCOME_UNKNOWN,504,false",
    "DISK_FULL,507,true",
  })
  void eachErrorHasItsStatus(ErrorCode code, int status, boolean retryAfter) {
    Response response = ReplyJson.responseTo(Replies.failure(code, "m"));

    assertThat(response.status().code()).isEqualTo(status);
    assertThat(response.headers().contains("Retry-After: 1\r\n")).isEqualTo(retryAfter);
    assertThat(new String(response.body(), UTF_8)).doesNotContain("position");
  }

  @Test
  void retryAfterIsRoundedUpToSeconds() {
    Failure.Builder failure =
        Failure.newBuilder().setCode(ErrorCode.NO_QUORUM).setRetryAfterMs(2001);

    assertThat(ReplyJson.responseTo(Reply.newBuilder().setFailure(failure).build()).headers())
        .contains("Retry-After: 3\r\n");
  }

  @Test
  void aReplayedClaimHasItsPayloadVerbatimAndAlwaysRevoked() {
    ClaimedTask.Builder task =
        ClaimedTask.newBuilder()
            .setId("reply\1a")
            .setQueue("q")
            .setPayload(ByteString.copyFromUtf8("[1.10, \"🤖\"]"))
            .setAttempt(1)
            .setToken(2)
            .setLeaseMs(3);
    Completed.Builder completed =
        Completed.newBuilder().setNext(Claims.newBuilder().addTasks(task));

    assertThat(json(Reply.newBuilder().setPosition(4).setReplayed(true).setCompleted(completed)))
        .isEqualTo(
            "{'state':'completed','tasks':[{'id':'reply\\u0001a','queue':'q','payload':[1.10, '🤖'],"
                + "'priority':0,'attempt':1,'token':2,'lease_ms':3}],"
                + "'position':4,'replayed':true,'revoked':[]}");
    assertThat(json(Reply.newBuilder().setReplayed(true).setCompleted(completed.clearNext())))
        .isEqualTo("{'state':'completed','position':0,'replayed':true}");
  }

  @Test
  void resolveNestsTheOriginalAnswer() {
    Failure.Builder failure =
        Failure.newBuilder()
            .setCode(ErrorCode.TASK_UNAVAILABLE)
            .setMessage("m")
            .setState(TaskState.CLAIMED)
            .setHolder("w");
    Resolved.Builder resolved =
        Resolved.newBuilder().setOriginal(Reply.newBuilder().setPosition(3).setFailure(failure));

    assertThat(json(Reply.newBuilder().setPosition(5).setResolved(resolved)))
        .isEqualTo(
            "{'outcome':'done','status':409,'result':{'error':{'code':'task_unavailable',"
                + "'message':'m','state':'claimed','holder':'w'},'position':3},'position':5}");
    assertThat(json(Reply.newBuilder().setPosition(5).setResolved(resolved.clearOriginal())))
        .isEqualTo("{'outcome':'aborted','position':5}");
  }

  @Test
  void readsLeaveOutWhatIsAbsentAndFlattenSettings() {
    TaskInfo.Builder task = TaskInfo.newBuilder().setId("a").setQueue("q").setState(TaskState.DEAD);
    QueueInfo.Builder queue =
        QueueInfo.newBuilder()
            .setQueue("q")
            .setReady(1)
            .setSettings(QueueSettings.newBuilder().setLeaseMs(2));

    assertThat(json(Reply.newBuilder().setTasks(TaskPage.newBuilder().addTasks(task).setNext("c"))))
        .isEqualTo(
            "{'tasks':[{'id':'a','queue':'q','state':'dead','priority':0,'attempt':0,"
                + "'cancel_requested':false}],'next':'c','position':0}");
    assertThat(json(Reply.newBuilder().setQueue(queue)))
        .isEqualTo(
            "{'queue':'q','ready':1,'delayed':0,'blocked':0,'claimed':0,'overdue':0,'dead':0,'completed':0,"
                + "'cancelled':0,'paused':false,'lease_ms':2,'max_attempts':0,'on_overdue':'hold',"
                + "'position':0}");
  }

  private static String json(Reply.Builder reply) {
    return new String(ReplyJson.responseTo(reply.build()).body(), UTF_8).strip().replace('"', '\'');
  }
}
