package io.viewq.bench.systems;

import io.viewq.admin.local.Launcher;
import io.viewq.bench.load.Queues;
import java.nio.file.Path;

/** A system to be measured. */
public enum Contender {
  VIEWQ(4_096),
  /** As it comes: it confirms without syncing. */
  NATS(512),
  /** With {@code sync_interval: always}, and so as durable as viewq. */
  NATS_SYNC(64),
  RABBITMQ(64),
  JGROUPS(4_096),
  /** Its threads never sleep, so it keeps twenty cores busy at any load. */
  AERON(4_096),
  /** Idle threads sleep, which spares the CPU. */
  AERON_LEAN(4_096);

  private final int sessionsForOneQueue;

  Contender(int sessionsForOneQueue) {
    this.sessionsForOneQueue = sessionsForOneQueue;
  }

  /** Returns the number of sessions, of 64, 512 and 4,096, with which one queue is fastest. */
  public int sessionsForOneQueue() {
    return sessionsForOneQueue;
  }

  /** Starts a fresh cluster, with its data under that directory. */
  public Queues start(Launcher viewq, Path parent, int queues) throws Exception {
    return switch (this) {
      case VIEWQ -> new ViewqQueues(viewq, parent);
      case NATS, NATS_SYNC -> new NatsQueues(parent, this == NATS_SYNC).start(queues);
      case RABBITMQ -> new RabbitQueues(parent).start(queues);
      case JGROUPS -> new JGroupsQueues(parent).start(queues);
      case AERON, AERON_LEAN -> new AeronQueues(parent, this == AERON_LEAN).start(queues);
    };
  }
}
