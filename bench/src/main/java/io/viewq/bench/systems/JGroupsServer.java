package io.viewq.bench.systems;

import static io.viewq.bench.load.Queues.NODES;
import static io.viewq.bench.systems.MinimalSession.CLAIM;
import static io.viewq.bench.systems.MinimalSession.COMPLETE;
import static io.viewq.bench.systems.MinimalSession.ENQUEUE;
import static java.util.stream.Collectors.joining;

import io.viewq.bench.load.Payloads;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.jgroups.BytesMessage;
import org.jgroups.JChannel;
import org.jgroups.Message;
import org.jgroups.Receiver;

/**
 * One replica of a minimal queue in memory, on the total order of JGroups. The node that took a
 * request answers when it delivers that request. There is no disk, majority, state transfer or
 * primary partition, so this is a ceiling for the speed of a replicated queue and not a rival.
 *
 * <p>A request is the queue (1 byte), the session (4), its count of requests (4), the verb (1) and
 * a body. A reply is the session, the count and a body.
 */
public final class JGroupsServer {
  static final int FIRST_CLIENT_PORT = 17700;
  static final String READY = "The server is ready.";

  private static final int FIRST_GROUP_PORT = 17800;
  private static final byte[] NOTHING = {};

  private final int node;
  private final List<JChannel> channels = new ArrayList<>();
  private final List<FrameLink> links = new CopyOnWriteArrayList<>();

  private JGroupsServer(int node) {
    this.node = node;
  }

  /** Takes the node's number, the number of queues, and a directory that all nodes share. */
  public static void main(String[] arguments) throws Exception {
    JGroupsServer server = new JGroupsServer(Integer.parseInt(arguments[0]));
    server.joinGroups(Integer.parseInt(arguments[1]), Path.of(arguments[2]));
    server.serve();
  }

  /** Node g % 5 founds group g before the others join it, so the sequencers are spread evenly. */
  private void joinGroups(int groups, Path shared) throws Exception {
    for (int group = 0; group < groups; group++) {
      int firstPort = FIRST_GROUP_PORT + group * NODES;
      System.setProperty("jgroups.port", Integer.toString(firstPort + node));
      System.setProperty(
          "jgroups.hosts",
          IntStream.range(firstPort, firstPort + NODES)
              .mapToObj(port -> Servers.HOST + "[" + port + "]")
              .collect(joining(",")));
      channels.add(new JChannel("jgroups-sequencer.xml").setReceiver(new Replica()));
    }
    connect(/* asFounder= */ true);
    Files.createFile(shared.resolve("founded" + node));
    await(
        () -> IntStream.range(0, NODES).allMatch(n -> Files.exists(shared.resolve("founded" + n))));
    connect(/* asFounder= */ false);
    await(() -> channels.stream().allMatch(channel -> channel.getView().size() == NODES));
  }

  private void connect(boolean asFounder) throws Exception {
    List<Callable<JChannel>> joins =
        IntStream.range(0, channels.size())
            .filter(group -> (group % NODES == node) == asFounder)
            .<Callable<JChannel>>mapToObj(group -> () -> channels.get(group).connect("q" + group))
            .toList();
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      for (Future<JChannel> joined : threads.invokeAll(joins)) {
        var _ = joined.get();
      }
    }
  }

  /** Whoever started this process gives up on it in time. */
  private static void await(BooleanSupplier condition) throws InterruptedException {
    while (!condition.getAsBoolean()) {
      Thread.sleep(Duration.ofMillis(100));
    }
  }

  private void serve() throws Exception {
    InetAddress host = InetAddress.getLoopbackAddress();
    try (ServerSocket listener = new ServerSocket(FIRST_CLIENT_PORT + node, 0, host)) {
      System.out.println(READY);
      while (true) {
        int link = links.size();
        links.add(new FrameLink(listener.accept(), request -> multicast(link, request)));
      }
    }
  }

  private void multicast(int link, byte[] request) throws Exception {
    ByteBuffer tagged = ByteBuffer.allocate(2 + request.length - 1);
    tagged.put((byte) node).put((byte) link).put(request, 1, request.length - 1);
    channels.get(request[0]).send(new BytesMessage(null, tagged.array()));
  }

  private record LastReply(int count, ByteBuffer body) {}

  /** One queue. It remembers each session's last reply, so that a retry is not applied twice. */
  private final class Replica implements Receiver {
    private final Queue<byte[]> ready = new ArrayDeque<>();
    private final Map<Long, byte[]> claimed = new HashMap<>();
    private final Map<Integer, LastReply> sessions = new HashMap<>();

    @Override
    public synchronized void receive(Message message) {
      ByteBuffer in = ByteBuffer.wrap(message.getArray(), message.getOffset(), message.getLength());
      int origin = in.get();
      int link = in.get();
      int session = in.getInt();
      int count = in.getInt();
      LastReply last = sessions.get(session);
      if (last == null || last.count < count) {
        last = new LastReply(count, ByteBuffer.wrap(apply(in.get(), in)));
        sessions.put(session, last);
      }
      if (origin == node && last.count == count) {
        ByteBuffer reply = ByteBuffer.allocate(Long.BYTES + last.body.remaining());
        links.get(link).send(reply.putInt(session).putInt(count).put(last.body.slice()).array());
      }
    }

    private byte[] apply(byte verb, ByteBuffer body) {
      switch (verb) {
        case ENQUEUE -> {
          byte[] task = new byte[body.remaining()];
          body.get(task);
          ready.add(task);
        }
        case CLAIM -> {
          byte[] task = ready.poll();
          if (task != null) {
            claimed.put(Payloads.taskOf(task), task);
            return task;
          }
        }
        case COMPLETE -> claimed.remove(body.getLong());
        default -> throw new IllegalArgumentException("there is no verb " + verb);
      }
      return NOTHING;
    }
  }
}
