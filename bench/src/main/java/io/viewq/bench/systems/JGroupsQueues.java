package io.viewq.bench.systems;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;

/** The clients of {@link JGroupsServer}. */
final class JGroupsQueues extends OtherQueues<FrameLink> {
  private final Map<Long, CompletableFuture<byte[]>> pending = new ConcurrentHashMap<>();
  private final AtomicInteger sessions = new AtomicInteger();

  JGroupsQueues(Path parent) throws IOException {
    super(parent);
  }

  @Override
  void startServers(int queues) throws IOException, InterruptedException {
    for (int node = 0; node < NODES; node++) {
      servers.startJava(
          "n" + node,
          "-Xms2g",
          "-Xmx2g",
          JGroupsServer.class.getName(),
          Integer.toString(node),
          Integer.toString(queues),
          servers.file("").toString());
    }
    for (int node = 0; node < NODES; node++) {
      servers.await("n" + node, JGroupsServer.READY);
    }
  }

  @Override
  FrameLink connect(int node) throws IOException {
    return new FrameLink(
        new Socket(InetAddress.getLoopbackAddress(), JGroupsServer.FIRST_CLIENT_PORT + node),
        reply -> {
          CompletableFuture<byte[]> waiter = pending.remove(ByteBuffer.wrap(reply).getLong());
          if (waiter != null) {
            waiter.complete(Arrays.copyOfRange(reply, Long.BYTES, reply.length));
          }
        });
  }

  /** The servers form a group for each queue as they start. */
  @Override
  void create(int queue) {}

  @Override
  public Session open(int queue, int connection) {
    FrameLink link = connections.get(connection);
    return new MinimalSession(
        sessions.incrementAndGet(),
        (id, verb, body) -> {
          CompletableFuture<byte[]> reply = new CompletableFuture<>();
          pending.put(id, reply);
          ByteBuffer request = ByteBuffer.allocate(1 + Long.BYTES + 1 + body.length);
          link.send(request.put((byte) queue).putLong(id).put(verb).put(body).array());
          return reply.get(TIMEOUT.toNanos(), NANOSECONDS);
        });
  }
}
