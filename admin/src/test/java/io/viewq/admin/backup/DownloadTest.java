package io.viewq.admin.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.viewq.admin.connect.Credentials;
import io.viewq.admin.text.Json;
import io.viewq.cluster.backup.BackupPoint;
import io.viewq.protocol.wire.ClusterMap;
import io.viewq.protocol.wire.GroupPlacement;
import io.viewq.protocol.wire.NodeAddress;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import tools.jackson.databind.node.ObjectNode;

/** The first map has the group on a node that fails, and the next on one that does not. */
@Timeout(60)
class DownloadTest {
  private static final BackupPoint FROZEN = new BackupPoint(0, 7, 9, 11, 13, 0, 0, 0);
  private static final Duration SILENCE = Duration.ofSeconds(2);

  enum Fault {
    NONE,
    TRICKLES,
    FALLS_SILENT,
    REFUSES,
    DAMAGES_A_CHUNK,
    DAMAGES_THE_POSITION,
    ENDS_EARLY
  }

  private final List<HttpServer> servers = new ArrayList<>();

  @AfterEach
  void stop() {
    servers.forEach(server -> server.stop(0));
  }

  @ParameterizedTest
  @EnumSource(
      value = Fault.class,
      names = {"NONE", "TRICKLES"},
      mode = EnumSource.Mode.EXCLUDE)
  void onlyAWholeAndIntactCopyIsKept(Fault fault, @TempDir Path directory) throws Exception {
    ClusterMap moved = mapOf(2, Fault.NONE);

    Download download =
        new Download(new Sources(mapOf(1, fault), _ -> moved), Credentials.NONE, SILENCE);
    assertThat(download.copy(0, _ -> false, directory)).isEqualTo(FROZEN);

    List<byte[]> chunks = new ArrayList<>();
    GroupFile.read(directory.resolve(GroupFile.nameOf(0)), chunks::add);
    assertThat(chunks).containsExactly(onlyChunk());
  }

  @Test
  @Tag("slow")
  void aChunkMayTakeLongWhileItsBytesKeepComing(@TempDir Path directory) throws Exception {
    ClusterMap map = mapOf(1, Fault.TRICKLES);

    Download download = new Download(new Sources(map, _ -> map), Credentials.NONE, SILENCE);
    assertThat(download.copy(0, _ -> false, directory)).isEqualTo(FROZEN);
  }

  @Test
  @Tag("slow")
  void aGroupIsCopiedThroughABalancerThatSpreadsConnections(@TempDir Path directory)
      throws Exception {
    HttpServer balancer = newServer();
    AtomicInteger connections = new AtomicInteger();
    balancer.createContext(
        "/", call -> answerOnceAs("n" + (connections.getAndIncrement() % 2 + 1), call));
    ClusterMap map = startAs(1, balancer);

    Download download =
        new Download(
            new Sources(map, _ -> map),
            new StandbySources(List.of(), Instant.EPOCH),
            Credentials.NONE);
    assertThat(download.copy(0, _ -> false, directory)).isEqualTo(FROZEN);
  }

  /** Answers as a node that knows only its own cursors, and closes the connection. */
  private static void answerOnceAs(String node, HttpExchange call) throws IOException {
    String path = call.getRequestURI().getPath();
    call.getResponseHeaders().add("Connection", "close");
    if (path.startsWith("/v1/node/backup")) {
      ObjectNode begun = Json.MAPPER.valueToTree(FROZEN);
      answer(call, 200, begun.put("next", node + "-one").toString().getBytes(UTF_8));
    } else if (path.endsWith(node + "-one")) {
      call.getResponseHeaders().add("Viewq-Next", node + "-end");
      answer(call, 200, onlyChunk());
    } else if (path.endsWith(node + "-end")) {
      answer(call, 200, new byte[0]);
    } else {
      answer(
          call,
          404,
          "{\"error\": {\"message\": \"This node did not freeze the group.\"}}".getBytes(UTF_8));
    }
  }

  private ClusterMap mapOf(int node, Fault fault) throws IOException {
    HttpServer server = newServer();
    ObjectNode begun = Json.MAPPER.valueToTree(FROZEN);
    begun.put("checksum", FROZEN.checksum()).put("next", fault == Fault.ENDS_EARLY ? "end" : "one");
    if (fault == Fault.DAMAGES_THE_POSITION) {
      begun.put("position", 8);
    }
    byte[] chunk = onlyChunk();
    if (fault == Fault.DAMAGES_A_CHUNK) {
      chunk[chunk.length - 1] ^= 2;
    }
    int status = fault == Fault.REFUSES ? 503 : 200;
    server.createContext(
        "/v1/node/backup", call -> answer(call, status, begun.toString().getBytes(UTF_8)));
    server.createContext("/v1/node/chunks/one", call -> sendChunk(call, chunk, fault));
    server.createContext("/v1/node/chunks/end", call -> answer(call, 200, new byte[0]));
    return startAs(node, server);
  }

  private HttpServer newServer() throws IOException {
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    servers.add(server);
    return server;
  }

  private static ClusterMap startAs(int node, HttpServer server) {
    server.start();

    return ClusterMap.newBuilder()
        .setVersion(node)
        .addNodes(
            NodeAddress.newBuilder()
                .setNumber(node)
                .setHost(server.getAddress().getHostString())
                .setPort(server.getAddress().getPort()))
        .addGroups(GroupPlacement.newBuilder().addReplicas(node))
        .build();
  }

  private static void sendChunk(HttpExchange call, byte[] chunk, Fault fault) throws IOException {
    call.getResponseHeaders().add("Viewq-Next", "end");
    call.sendResponseHeaders(200, chunk.length);
    for (byte next : chunk) {
      call.getResponseBody().write(next);
      call.getResponseBody().flush();
      if (fault == Fault.FALLS_SILENT) {
        return;
      }
      if (fault == Fault.TRICKLES) {
        LockSupport.parkNanos(SILENCE.multipliedBy(2).dividedBy(chunk.length).toNanos());
      }
    }
    call.close();
  }

  private static void answer(HttpExchange call, int status, byte[] body) throws IOException {
    try (call) {
      call.sendResponseHeaders(status, 0);
      call.getResponseBody().write(body);
    }
  }

  /** The snapshot of an empty store, in the first format of chunks. */
  private static byte[] onlyChunk() {
    ByteBuffer chunk = ByteBuffer.allocate(30).putInt(0).put((byte) 1);
    chunk.putLong(FROZEN.index()).putLong(FROZEN.digest()).putLong(0).put((byte) 1);
    CRC32C sum = new CRC32C();
    sum.update(chunk.array(), Integer.BYTES, chunk.capacity() - Integer.BYTES);
    return chunk.putInt(0, (int) sum.getValue()).array();
  }
}
