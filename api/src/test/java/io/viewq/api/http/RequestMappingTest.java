package io.viewq.api.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpVersion;
import io.viewq.protocol.wire.Claim;
import io.viewq.protocol.wire.ClaimTask;
import io.viewq.protocol.wire.Complete;
import io.viewq.protocol.wire.Configure;
import io.viewq.protocol.wire.Extend;
import io.viewq.protocol.wire.ListOrder;
import io.viewq.protocol.wire.ListTasks;
import io.viewq.protocol.wire.NewTask;
import io.viewq.protocol.wire.OnOverdue;
import io.viewq.protocol.wire.OpenSession;
import io.viewq.protocol.wire.Release;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.Requeue;
import io.viewq.protocol.wire.Resolve;
import io.viewq.protocol.wire.TaskState;
import io.viewq.protocol.wire.Update;
import io.viewq.protocol.wire.Write;
import io.viewq.state.validation.InvalidRequestException;
import io.viewq.state.validation.ValidRequest;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.NullSource;
import org.junit.jupiter.params.provider.ValueSource;

class RequestMappingTest {
  @Test
  void everyFieldOfATaskArrives() throws Exception {
    String body =
        "{'tasks':[{'id':'a','payload': [1.10, 'é'] ,'priority':-3,'delay_ms':4,'lock':'l',"
            + "'reply_to':'r'},{'payload':null,'id':null}],'queue':'q'}";

    assertThat(write("enqueue", body).getEnqueue().getTasksList())
        .containsExactly(
            NewTask.newBuilder()
                .setId("a")
                .setPayload(ByteString.copyFromUtf8("[1.10, \"é\"]"))
                .setPriority(-3)
                .setDelayMs(4)
                .setLock("l")
                .setReplyTo("r")
                .build(),
            NewTask.newBuilder().setPayload(ByteString.copyFromUtf8("null")).build());
  }

  @Test
  void claimsAreOfQueuesOrOfOneTask() throws Exception {
    Write waiting = write("claim", "{'queues':['a','b'],'max':2,'lease_ms':3,'wait_ms':4}");

    assertThat(waiting.getWaitMs()).isEqualTo(4);
    assertThat(waiting.getClaim())
        .isEqualTo(
            Claim.newBuilder().addAllQueues(List.of("a", "b")).setMax(2).setLeaseMs(3).build());
    assertThat(write("claim", "{'task':'a','lease_ms':3}").getClaimTask())
        .isEqualTo(ClaimTask.newBuilder().setTask("a").setLeaseMs(3).build());
  }

  @Test
  void everyFieldOfTheOtherVerbsArrives() throws Exception {
    assertThat(
            write("complete", "{'task':'a','token':1,'result':null,'next':{'queues':['q']}}")
                .getComplete())
        .isEqualTo(
            Complete.newBuilder()
                .setTask("a")
                .setToken(1)
                .setResult(ByteString.copyFromUtf8("null"))
                .setNext(Claim.newBuilder().addQueues("q"))
                .build());
    assertThat(
            write("requeue", "{'task':'a','token':1,'delay_ms':2,'priority':0,'reason':'r'}")
                .getRequeue())
        .isEqualTo(
            Requeue.newBuilder()
                .setTask("a")
                .setToken(1)
                .setDelayMs(2)
                .setPriority(0)
                .setReason("r")
                .build());
    assertThat(write("extend", "{'task':'a','token':1,'lease_ms':2}").getExtend())
        .isEqualTo(Extend.newBuilder().setTask("a").setToken(1).setLeaseMs(2).build());
    assertThat(write("cancel", "{'task':'a'}").getCancel().getTask()).isEqualTo("a");
    assertThat(write("release", "{'task':'a','reason':'r'}").getRelease())
        .isEqualTo(Release.newBuilder().setTask("a").setReason("r").build());
    assertThat(write("update", "{'task':'a','priority':1,'queue':'q'}").getUpdate())
        .isEqualTo(Update.newBuilder().setTask("a").setPriority(1).setQueue("q").build());
    assertThat(
            write(
                    "configure",
                    "{'queue':'q','paused':false,'lease_ms':1,'max_attempts':2,'on_overdue':'requeue'}")
                .getConfigure())
        .isEqualTo(
            Configure.newBuilder()
                .setQueue("q")
                .setPaused(false)
                .setLeaseMs(1)
                .setMaxAttempts(2)
                .setOnOverdue(OnOverdue.REQUEUE)
                .build());
  }

  @Test
  void anOpeningNamesTheGenerationThatItReplacesInAHeader() throws Exception {
    assertThat(opening("0")).isEqualTo(OpenSession.newBuilder().setReplaces(0).build());
    assertThat(opening("9007199254740991").getReplaces()).isEqualTo(9_007_199_254_740_991L);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "-1", "+1", "1.0", "abc-0-17", "1|1", "99999999999999999999"})
  void anythingButOneGenerationIsRefused(String headers) {
    assertThatThrownBy(() -> opening(headers.split("\\|", -1)))
        .isInstanceOf(InvalidRequestException.class)
        .hasMessageContaining("Viewq-Replaces");
  }

  @Test
  void sessionsAndResolveTakeTheKeyAndNeedNoBody() throws Exception {
    assertThat(request("/sessions", "boot 1", "{'worker':'w'}").getOpenSession())
        .isEqualTo(OpenSession.newBuilder().setWorker("w").setKey("boot 1").build());
    assertThat(request("/sessions", null, "").getOpenSession())
        .isEqualTo(OpenSession.getDefaultInstance());
    assertThat(request("/resolve", "\"a:b:7\"", "").getResolve())
        .isEqualTo(Resolve.newBuilder().setSession("a:b").setSeq(7).build());
  }

  @Test
  void namesInPathsAreDecodedOnceAndNotNormalised() throws Exception {
    assertThat(get("/tasks/a%2Fb%252F+%C3%A9%3F").getGetTask().getTask()).isEqualTo("a/b%2F+é?");
    assertThat(get("/tasks/reply%01a7").getGetTask().getTask()).isEqualTo("reply\1a7");
    assertThat(get("/queues/..").getGetQueue().getQueue()).isEqualTo("..");
    assertThat(get("/workers/a;b").getGetWorker().getWorker()).isEqualTo("a;b");
    assertThat(get("/queues").hasListQueues()).isTrue();
    assertThat(get("/queues/q/tasks?state=claimed&order=due").getListTasks().getOrder())
        .isEqualTo(ListOrder.DUE);
    assertThat(get("/queues/q/tasks?state=dead&limit=5&after=c%3D").getListTasks())
        .isEqualTo(
            ListTasks.newBuilder()
                .setQueue("q")
                .setState(TaskState.DEAD)
                .setLimit(5)
                .setAfter("c=")
                .build());
    assertThat(Target.parse("http://host:1/live?").path()).containsExactly("live");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
          """
          cancel    | []                                      | must be a JSON object
          cancel    | {'task':'a'} {}                         | goes on after
          cancel    | {'task':'a'                             | not valid JSON
          cancel    | {'task':'a','task':'a'}                 | `task` is given twice
          cancel    | {'task':'a','tusk':null}                | `tusk` is not a field here. Use only: task, where.
          extend    | {'task':null}                           | `task` must be a string
          cancel    | {'task':null}                           | `task` is missing
          update    | {'task':'a','add_after':[]}             | `add_after`
          update    | {'task':'a','add_after':['b','a']}      | would be a cycle
          update    | {'where':{'tag':'w'},'add_after':['a']} | not with `where`
          configure | {'queue':'q','requeue_grace_ms':-1}     | `requeue_grace_ms` is -1
          enqueue   | {'queue':'q','tasks':[{'payload':0,'on_cancelled':'go'}]} | `on_cancelled` must be
          cancel    | {'task':'\\ud800'}                      | surrogate
          extend    | {'task':'a'}                            | `token` is missing
          complete  | {'tasks':[{'task':'a','token':1}],'token':0} | only inside its entries
          extend    | {'task':'a','token':1.0}                | `token` must be an integer
          extend    | {'task':'a','token':'1'}                | `token` must be an integer
          extend    | {'task':'a','token':9223372036854775808}| `token` is far out of range
          claim     | {'queues':['q'],'max':4294967297}       | `max` is far out of range
          claim     | {'queues':['q'],'wait_ms':-1}           | `wait_ms` is -1
          claim     | {'queues':['q',1]}                      | `queues[1]` must be a string
          claim     | {'queues':['q'],'task':'a'}             | takes neither
          claim     | {'task':'a','wait_ms':1}                | Leave out `wait_ms`
          enqueue   | {'queue':'q','tasks':[{'payload':0},{}]}| In `tasks[1]`: `payload` is missing
          complete  | {'task':'a','token':1,'next':{'wait_ms':1}} | In `next`: `wait_ms` is not a field
          configure | {'queue':'q','paused':1}                | `paused` must be true or false
          configure | {'queue':'q','on_overdue':'HOLD'}       | `on_overdue` must be
          sessions  | {'worker':''}                           | `worker` is missing or empty
          resolve   | {'a':1}                                 | Send {}.
          """)
  void aBadBodyIsToldWhatIsWrong(String verb, String body, String message) {
    assertThatThrownBy(() -> write(verb, body))
        .isInstanceOf(InvalidRequestException.class)
        .hasMessageContaining(message);
  }

  @Test
  void aPayloadMayBeAsDeepAsOverTheNativeProtocol() throws Exception {
    assertThat(write("enqueue", nested(64)).hasEnqueue()).isTrue();
    assertThatThrownBy(() -> write("enqueue", nested(65))).hasMessageContaining("nested over 64");
    assertThatThrownBy(() -> write("enqueue", nested(1 << 20))).hasMessageContaining("nested");
  }

  @ParameterizedTest
  @NullSource
  @ValueSource(strings = {"s", "s:", ":1", "s:0", "s:-1", "s:+1", "s:1.5", "s:9223372036854775808"})
  void aMalformedOperationIdIsRefused(String key) {
    assertThatThrownBy(() -> request("/cancel", key, "{'task':'a'}"))
        .isInstanceOf(InvalidRequestException.class);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "/tasks/%",
        "/tasks/%zz",
        "/tasks/%FF",
        "/tasks/%C0%AF",
        "/tasks/a?state=ready",
        "/queues/q/tasks",
        "/queues/q/tasks?state=completed",
        "/queues/q/tasks?state=ready&limt=5",
        "/queues/q/tasks?state=ready&order=due",
        "/queues/q/tasks?state=claimed&order=token",
        "/queues/q/tasks?state=ready&limit=many",
        "/queues/q/tasks?state=ready&state=dead",
      })
  void aMalformedReadIsRefused(String path) {
    assertThatThrownBy(() -> get(path)).isInstanceOf(InvalidRequestException.class);
  }

  private static String nested(int depth) {
    return "{'queue':'q','tasks':[{'payload':" + "[".repeat(depth) + "]".repeat(depth) + "}]}";
  }

  private static Write write(String verb, String body) throws InvalidRequestException {
    return request("/" + verb, "s:1", body).getWrite();
  }

  private static Request get(String path) throws InvalidRequestException {
    return request(path, null, null);
  }

  /** Maps a request below a zone's path: a POST if it has a body, whose quotes are written '. */
  private static OpenSession opening(String... replaces) throws InvalidRequestException {
    HttpRequest head = new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.POST, "/sessions");
    head.headers().add("Viewq-Replaces", List.of(replaces));
    return mapped(head, new byte[0]).getOpenSession();
  }

  private static Request request(String path, String key, String body)
      throws InvalidRequestException {
    HttpMethod method = body == null ? HttpMethod.GET : HttpMethod.POST;
    HttpRequest head = new DefaultHttpRequest(HttpVersion.HTTP_1_1, method, path);
    if (key != null) {
      head.headers().add("Idempotency-Key", key);
    }
    byte[] bytes = body == null ? new byte[0] : body.replace('\'', '"').getBytes(UTF_8);
    return mapped(head, bytes);
  }

  private static Request mapped(HttpRequest head, byte[] body) throws InvalidRequestException {
    Target target = Target.parse(head.uri());
    HttpRoute route = ZoneRoutes.find("z", target.path()).route(new Received(head, body), target);
    return route instanceof HttpRoute.Write(byte[] frame)
        ? ValidRequest.of(frame).request()
        : ValidRequest.of(((HttpRoute.Call) route).request()).request();
  }
}
