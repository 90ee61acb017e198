package io.viewq.bench.systems;

import com.google.protobuf.ByteString;
import io.viewq.admin.local.Launcher;
import io.viewq.admin.local.LocalCluster;
import io.viewq.bench.load.Payloads;
import io.viewq.bench.load.Queues;
import io.viewq.client.ViewqClient;
import io.viewq.protocol.wire.ClaimedTask;
import io.viewq.protocol.wire.NewTask;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/** viewq with its default settings, through the Java client. Each queue is in a zone of its own. */
final class ViewqQueues implements Queues {
  private static final String QUEUE = "work";

  private final LocalCluster cluster;
  private final List<ViewqClient> clients = new ArrayList<>();
  private final AtomicInteger workers = new AtomicInteger();

  ViewqQueues(Launcher launcher, Path parent) throws IOException, InterruptedException {
    cluster = LocalCluster.temporary(launcher, parent, LocalCluster.Shape.DEFAULT);
    cluster.start();
    // A client connects to each node that it needs.
    for (int i = 0; i < CONNECTIONS / NODES; i++) {
      clients.add(cluster.client());
    }
  }

  @Override
  public Session open(int queue, int connection) {
    ViewqClient client = clients.get(connection % clients.size());
    String worker = "worker-" + workers.incrementAndGet();
    return new Worker(client.zone("zone-" + queue).openSession(worker).deadline(TIMEOUT).run());
  }

  @Override
  public Duration serverCpu() throws IOException {
    return cluster.usage().cpu();
  }

  @Override
  public void close() {
    clients.forEach(ViewqClient::close);
    cluster.close();
  }

  private static final class Worker implements Session {
    private final io.viewq.client.Session session;
    private List<ClaimedTask> claimed = List.of();

    Worker(io.viewq.client.Session session) {
      this.session = session;
    }

    /** The task gets an id, so that viewq must check that it is new, as NATS does. */
    @Override
    public void enqueue(long task) {
      NewTask.Builder made =
          NewTask.newBuilder()
              .setId(Long.toString(task))
              .setPayload(ByteString.copyFrom(Payloads.of(task)));
      var _ = session.enqueue(QUEUE, List.of(made.build())).deadline(TIMEOUT).run();
    }

    @Override
    public long claim() {
      claimed = session.claim(QUEUE).deadline(TIMEOUT).run();
      return claimed.isEmpty()
          ? NO_TASK
          : Payloads.taskOf(claimed.getFirst().getPayload().toByteArray());
    }

    @Override
    public void complete() {
      var _ = session.complete(claimed.getFirst()).deadline(TIMEOUT).run();
    }
  }
}
