package io.viewq.api;

import static io.viewq.api.HttpSocket.head;
import static io.viewq.api.NativeSocket.waitingClaim;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.protocol.Replies;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.Request;
import java.io.ByteArrayOutputStream;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** What a connection has been used for must not show in the memory that it takes afterwards. */
@Tag("slow")
class IdleConnectionsTest {
  private static final int CONNECTIONS = 400;

  @AutoClose private final TestPorts node = new TestPorts();

  static Stream<String> longLines() {
    String chunked = head("POST /live", "Transfer-Encoding: chunked");
    return Stream.of(
        chunked + "0\r\nA: " + "a".repeat(9_000) + "\r\n\r\n",
        chunked + "1;a=" + "a".repeat(8_000) + "\r\nx\r\n0\r\n\r\n",
        head("POST /live", "A: " + "a".repeat(3_500)));
  }

  @ParameterizedTest(name = "{index}")
  @MethodSource("longLines")
  void noLineOfARequestIsKept(String request) throws Exception {
    List<HttpSocket> clients = new ArrayList<>();
    for (int i = 0; i < CONNECTIONS; i++) {
      clients.add(node.http());
      clients.getLast().get("/live");
    }
    node.http().send(request).receive();
    long before = liveHeapBytes();

    for (HttpSocket client : clients) {
      assertThat(client.send(request).receive().status()).isEqualTo(405);
    }

    assertThat((liveHeapBytes() - before) / CONNECTIONS).isLessThan(2 << 10);
  }

  @Test
  void anOverloadLeavesNothingInEachConnection() throws Exception {
    node.backend.afterSubmit =
        () -> node.backend.calls.remove().caller().reply(Replies.failure(ErrorCode.OVERLOADED, ""));
    ByteArrayOutputStream burst = new ByteArrayOutputStream();
    int requests = 1_000;
    for (int id = 1; id <= requests; id++) {
      Request.Builder claim = waitingClaim(id);
      claim.setWrite(claim.getWrite().toBuilder().setSession("s" + id).setWaitMs(id % 2));
      burst.write(NativeSocket.frame(claim.build().toByteArray()));
    }
    List<NativeSocket> clients = new ArrayList<>();
    for (int i = 0; i < CONNECTIONS; i++) {
      clients.add(node.greeted());
    }
    long before = liveHeapBytes();

    for (NativeSocket client : clients) {
      burst.writeTo(client.out);
      for (int i = 0; i < requests; i++) {
        client.receive();
      }
    }

    // Most of this is the thread's own table of throttles, and the allocator's buffers.
    assertThat((liveHeapBytes() - before) / CONNECTIONS).isLessThan(16 << 10);
  }

  private static long liveHeapBytes() {
    ManagementFactory.getMemoryMXBean().gc();
    return ManagementFactory.getMemoryPoolMXBeans().stream()
        .filter(pool -> pool.getCollectionUsage() != null)
        .mapToLong(pool -> pool.getCollectionUsage().getUsed())
        .sum();
  }
}
