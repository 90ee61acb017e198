package io.viewq.group.transfer;

import static java.util.Comparator.comparingLong;

import io.viewq.group.Application;
import io.viewq.group.NodeId;
import io.viewq.group.Snapshot;
import io.viewq.group.local.Local;
import io.viewq.group.local.Silence;
import io.viewq.group.message.Message.Chunk;
import io.viewq.group.message.Message.ChunkRequest;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Serves snapshots, a chunk for each request and one read ahead. A snapshot holds only delivered
 * state, so it stays good through any view change and any replica may give one.
 */
public final class SnapshotDonor {
  static final long IDLE_MILLIS = 10_000;

  /**
   * A receiver wants only one. But a first request may be a late copy from a transfer that it has
   * given up, which must not end the present one. Beyond these, the idlest is closed.
   */
  private static final int MAX_DONATIONS_PER_RECEIVER = 3;

  private final Local local;
  private final Application application;
  private final List<Donation> donations = new ArrayList<>();

  public SnapshotDonor(Local local, Application application) {
    this.local = local;
    this.application = application;
  }

  public void onRequest(NodeId from, ChunkRequest request) {
    List<Donation> toReceiver = donations.stream().filter(it -> it.receiver.equals(from)).toList();
    for (Donation donation : toReceiver) {
      if (donation.transfer == request.transfer()) {
        donation.onRequest(request.chunk());
        return;
      }
    }
    if (request.chunk() == 0) {
      if (toReceiver.size() == MAX_DONATIONS_PER_RECEIVER) {
        Collections.min(toReceiver, comparingLong(it -> it.askedAt)).close();
        donations.removeIf(donation -> donation.closed);
      }
      donations.add(new Donation(from, request.transfer()));
    }
  }

  public void tick() {
    for (Donation donation : donations) {
      if (donation.sinceRequest.exceeds(IDLE_MILLIS)) {
        donation.close();
      }
    }
    donations.removeIf(donation -> donation.closed);
  }

  public void closeAll() {
    donations.forEach(Donation::close);
    donations.clear();
  }

  private final class Donation {
    private final NodeId receiver;
    private final long transfer;
    private final long id = local.environment().random().nextLong();
    private final Silence sinceRequest;

    private @Nullable Snapshot snapshot;
    private @Nullable Chunk sent;
    private @Nullable Chunk ahead;
    private long asked;
    private long askedAt = local.awake().now();
    private boolean closed;

    Donation(NodeId receiver, long transfer) {
      this.receiver = receiver;
      this.transfer = transfer;
      sinceRequest = new Silence(local, receiver);
      local.await(application.snapshot(), this::opened, _ -> close());
    }

    private void opened(Snapshot opened) {
      snapshot = opened;
      if (closed) {
        close();
      } else {
        ready(new Chunk(transfer, id, 0, opened.checkpoint().encode()));
      }
    }

    void onRequest(long chunk) {
      askedAt = local.awake().now();
      sinceRequest.restart();
      asked = Math.max(asked, chunk);
      if (sent != null && sent.chunk() == chunk) {
        send(sent);
      } else if (ahead != null) {
        ready(ahead);
      }
    }

    private void ready(Chunk chunk) {
      ahead = chunk;
      if (chunk.chunk() == asked && snapshot != null) {
        ahead = null;
        send(chunk);
        if (chunk.bytes() != null) {
          local.await(
              snapshot.next(),
              bytes -> ready(new Chunk(transfer, id, chunk.chunk() + 1, bytes.orElse(null))),
              _ -> close());
        }
      }
    }

    private void send(Chunk chunk) {
      // The first copy is paced by the requests; more would only add to a congested link.
      if (!chunk.equals(sent) || local.environment().transport().hasRoom(receiver)) {
        local.send(receiver, chunk);
      }
      sent = chunk;
    }

    void close() {
      closed = true;
      if (snapshot != null) {
        snapshot.close();
        snapshot = null;
      }
    }
  }
}
