package io.viewq.bench.systems;

import static io.viewq.bench.systems.MinimalSession.CLAIM;
import static io.viewq.bench.systems.MinimalSession.COMPLETE;
import static io.viewq.bench.systems.MinimalSession.ENQUEUE;
import static java.nio.ByteOrder.BIG_ENDIAN;

import io.aeron.ExclusivePublication;
import io.aeron.Image;
import io.aeron.Publication;
import io.aeron.cluster.codecs.CloseReason;
import io.aeron.cluster.service.ClientSession;
import io.aeron.cluster.service.Cluster;
import io.aeron.cluster.service.ClusteredService;
import io.aeron.logbuffer.Header;
import io.viewq.bench.load.Payloads;
import java.util.ArrayDeque;
import java.util.List;
import java.util.stream.Stream;
import org.agrona.DirectBuffer;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.Long2ObjectHashMap;
import org.agrona.collections.LongHashSet;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Minimal queues in memory, all behind Aeron Cluster's one log. Each session's last reply is kept,
 * so a retry is applied once. There are no leases and no snapshots.
 *
 * <p>A request has a session and a sequence number of four bytes each, a verb and a queue of one,
 * and a body. A reply has the same eight bytes, one that says whether it was done, and any task.
 */
final class AeronService implements ClusteredService {
  static final int REQUEST_HEADER = Long.BYTES + 2;
  static final int REPLY_HEADER = Long.BYTES + 1;

  private static final byte[] DONE = {};

  private static final class Queue {
    final LongHashSet ids = new LongHashSet();
    final ArrayDeque<byte[]> ready = new ArrayDeque<>();
    final Long2ObjectHashMap<byte[]> claimed = new Long2ObjectHashMap<>();
  }

  private static final class LastReply {
    int sequence = -1;
    byte @Nullable [] body;
  }

  private final List<Queue> queues;
  private final Int2ObjectHashMap<LastReply> sessions = new Int2ObjectHashMap<>();
  private final UnsafeBuffer reply = new UnsafeBuffer(new byte[REPLY_HEADER + Payloads.BYTES]);

  @SuppressWarnings("NullAway.Init") // Aeron calls onStart first.
  private Cluster cluster;

  AeronService(int queueCount) {
    queues = Stream.generate(Queue::new).limit(queueCount).toList();
  }

  @Override
  public void onStart(Cluster cluster, Image snapshot) {
    this.cluster = cluster;
  }

  /** Aeron calls this once the request is committed. */
  @Override
  public void onSessionMessage(
      ClientSession client, long time, DirectBuffer in, int at, int length, Header header) {
    int sequence = in.getInt(at + Integer.BYTES, BIG_ENDIAN);
    LastReply last =
        sessions.computeIfAbsent(in.getInt(at, BIG_ENDIAN), (int _) -> new LastReply());
    if (last.sequence < sequence) {
      Queue queue = queues.get(in.getByte(at + Long.BYTES + 1));
      last.sequence = sequence;
      last.body = apply(in.getByte(at + Long.BYTES), queue, in, at + REQUEST_HEADER);
    }
    if (last.sequence == sequence && cluster.role() == Cluster.Role.LEADER) {
      byte[] body = last.body == null ? DONE : last.body;
      reply.putLong(0, in.getLong(at));
      reply.putByte(Long.BYTES, (byte) (last.body == null ? 0 : 1));
      reply.putBytes(REPLY_HEADER, body);
      send(client, REPLY_HEADER + body.length);
    }
  }

  /** Returns null for a refusal. */
  private static byte @Nullable [] apply(byte verb, Queue queue, DirectBuffer in, int body) {
    switch (verb) {
      case ENQUEUE -> {
        byte[] task = new byte[Payloads.BYTES];
        in.getBytes(body, task);
        if (!queue.ids.add(Payloads.taskOf(task))) {
          return null;
        }
        queue.ready.add(task);
      }
      case CLAIM -> {
        byte[] task = queue.ready.poll();
        if (task != null) {
          queue.claimed.put(Payloads.taskOf(task), task);
          return task;
        }
      }
      case COMPLETE -> {
        long task = in.getLong(body, BIG_ENDIAN);
        if (queue.claimed.remove(task) == null) {
          return null;
        }
        queue.ids.remove(task);
      }
      default -> throw new IllegalArgumentException("Unknown verb " + verb);
    }
    return DONE;
  }

  /** A reply to a client that is not connected is dropped. It asks again once it is. */
  private void send(ClientSession client, int length) {
    cluster.idleStrategy().reset();
    long result = client.offer(reply, 0, length);
    while (result == Publication.BACK_PRESSURED || result == Publication.ADMIN_ACTION) {
      cluster.idleStrategy().idle();
      result = client.offer(reply, 0, length);
    }
  }

  @Override
  public void onTakeSnapshot(ExclusivePublication snapshot) {
    throw new UnsupportedOperationException("No measurement takes a snapshot");
  }

  @Override
  public void onRoleChange(Cluster.Role role) {}

  @Override
  public void onSessionOpen(ClientSession client, long time) {}

  @Override
  public void onSessionClose(ClientSession client, long time, CloseReason reason) {}

  @Override
  public void onTimerEvent(long id, long time) {}

  @Override
  public void onTerminate(Cluster cluster) {}
}
