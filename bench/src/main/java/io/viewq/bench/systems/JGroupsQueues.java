package io.viewq.bench.systems;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.viewq.bench.load.Payloads;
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
      servers.start(
          "n" + node,
          Map.of(),
          Path.of(System.getProperty("java.home"), "bin", "java").toString(),
          "-Xms2g",
          "-Xmx2g",
          "-XX:+AlwaysPreTouch",
          "-XX:ActiveProcessorCount=" + Servers.THREADS,
          "-Djava.net.preferIPv4Stack=true",
          "-cp",
          System.getProperty("java.class.path"),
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
    return new Caller(queue, connections.get(connection));
  }

  private final class Caller implements Session {
    private final int queue;
    private final FrameLink link;
    private long nextId = (long) sessions.incrementAndGet() << Integer.SIZE;
    private long claimed;

    Caller(int queue, FrameLink link) {
      this.queue = queue;
      this.link = link;
    }

    @Override
    public void enqueue(long task) throws Exception {
      call(JGroupsServer.ENQUEUE, Payloads.of(task));
    }

    @Override
    public long claim() throws Exception {
      byte[] task = call(JGroupsServer.CLAIM, new byte[0]);
      claimed = task.length == 0 ? NO_TASK : Payloads.taskOf(task);
      return claimed;
    }

    @Override
    public void complete() throws Exception {
      call(JGroupsServer.COMPLETE, ByteBuffer.allocate(Long.BYTES).putLong(claimed).array());
    }

    private byte[] call(byte verb, byte[] body) throws Exception {
      long id = nextId++;
      CompletableFuture<byte[]> reply = new CompletableFuture<>();
      pending.put(id, reply);
      ByteBuffer request = ByteBuffer.allocate(1 + Long.BYTES + 1 + body.length);
      link.send(request.put((byte) queue).putLong(id).put(verb).put(body).array());
      return reply.get(TIMEOUT.toNanos(), NANOSECONDS);
    }
  }
}
