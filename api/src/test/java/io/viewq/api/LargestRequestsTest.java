package io.viewq.api;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import io.viewq.protocol.Limits;
import io.viewq.protocol.Replies;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.Request;
import io.viewq.state.validation.ValidRequest;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** The requests with the most parts that the limits allow. */
class LargestRequestsTest {
  private static final String QUEUES = list(Limits.QUEUES_PER_CLAIM, "\"q%d\"");

  @AutoClose private final TestPorts node = new TestPorts();

  static Stream<Arguments> largest() {
    String task =
        """
        {"id": "t%d", "payload": 1, "priority": 1, "lock": "l", "reply_to": "r", "tag": "w", "after":
        """
            + list(Limits.AWAITED_TASKS, "\"a%d\"")
            + "}";
    String completion = "{\"task\": \"t%d\", \"token\": 1, \"result\": 1}";
    int tasks = Limits.TASKS_PER_REQUEST;
    return Stream.of(
        arguments(
            "enqueue",
            "{\"queue\": \"q\", \"tasks\": %s}".formatted(list(tasks, task)),
            tasks * (1 + Limits.AWAITED_TASKS)),
        arguments(
            "complete",
            "{\"tasks\": %s, \"next\": {\"queues\": %s}}"
                .formatted(list(tasks, completion), QUEUES),
            tasks),
        arguments(
            "claim", "{\"queues\": %s, \"max\": 1000}".formatted(QUEUES), Limits.QUEUES_PER_CLAIM));
  }

  @ParameterizedTest(name = "{0}")
  @MethodSource("largest")
  void bothPortsTakeItAndEachPartIsCharged(String verb, String body, int parts) throws Exception {
    node.http().send(HttpSocket.write(verb, body));
    FakeBackend.Call viaHttp = node.backend.nextCall();
    viaHttp.reply(Replies.failure(ErrorCode.NO_QUORUM, "down").toBuilder());
    Request request = viaHttp.request().toBuilder().setId(1).build();

    node.greeted().send(request.toBuilder());

    assertThat(node.backend.nextCall().request().equals(request)).isTrue();
    int leastBytesOfAString = 48;
    assertThat(ValidRequest.of(request).decodedBytes()).isGreaterThan(leastBytesOfAString * parts);
  }

  private static String list(int count, String pattern) {
    return IntStream.range(0, count).mapToObj(pattern::formatted).collect(joining(",", "[", "]"));
  }
}
