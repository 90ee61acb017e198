package io.viewq.node.directory;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.viewq.cluster.topology.Topology;
import io.viewq.cluster.topology.TopologyJson;
import io.viewq.group.Application;
import io.viewq.group.Checkpoint;
import io.viewq.group.Decoder;
import io.viewq.group.Delivery;
import io.viewq.group.Encoder;
import io.viewq.group.Group;
import io.viewq.group.Lineup;
import io.viewq.group.Restore;
import io.viewq.group.Snapshot;
import io.viewq.group.Status;
import io.viewq.group.View;
import io.viewq.rows.Store;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * The directory group's application: a register that takes a map only if its version is higher than
 * the last. Of two that were made from one version, every replica so keeps the same.
 *
 * <p>How a map comes about is no part of the replicated state, so nodes that would plan
 * differently, as during an upgrade, cannot diverge. And a directory that has lost its state
 * catches up with its first change, since that is made from the newest map that the nodes have
 * cached.
 */
public final class Register implements Application {
  /** A map's version, and the map, packed. At first there is none, and the version is 0. */
  record Content(long version, byte[] map) {
    static final Content NONE = new Content(0, new byte[0]);

    byte[] encode() {
      return new Encoder(map.length + Long.BYTES).number(version).bytes(map).toArray();
    }

    static Content decode(ByteBuffer bytes) {
      Decoder in = new Decoder(bytes);
      return in.end(new Content(in.natural(), in.bytes()));
    }
  }

  /**
   * A message: content that is taken only if it is ordered by that elapsed time. Later, those who
   * proposed it have been told that the directory is down, and may have changed their minds.
   */
  record Offer(Content content, long expiresMillis) {
    byte[] encode() {
      Encoder out = new Encoder(content.map().length + 2 * Long.BYTES);
      return out.number(content.version()).bytes(content.map()).number(expiresMillis).toArray();
    }

    /** Earlier releases logged the content alone. */
    static Offer decode(ByteBuffer bytes) {
      Decoder in = new Decoder(bytes);
      Content content = new Content(in.natural(), in.bytes());
      return in.end(new Offer(content, in.hasMore() ? in.number() : Long.MAX_VALUE));
    }
  }

  /** Hears what becomes of the register, in order. */
  interface Listener {
    void changed(Content content);

    /**
     * Gives a new view's {@link io.viewq.group.Epoch#era} and lineup, before anything that follows
     * it.
     */
    default void inEra(long era, Lineup lineup) {}

    /** Gives the {@link View#downtimeMillis} of a new view, likewise. */
    default void afterDowntime(long millis) {}

    void barrierPassed(long barrier);

    void statusChanged(Status status);
  }

  /** Makes a state durable, in the order of the calls. */
  interface Vault {
    CompletableFuture<Void> save(Checkpoint checkpoint, Content content);
  }

  /** The replica whose application this is. */
  public interface Seat extends Executor {
    /** Returns the replica, to a task that {@link #execute} runs or that the replica has called. */
    Group group();
  }

  private final Seat seat;
  private final Vault vault;
  private final Listener listener;
  private Checkpoint checkpoint;
  private Content content;
  private long savedIndex;

  Register(Seat seat, Vault vault, Listener listener, Checkpoint saved, Content content) {
    this.seat = seat;
    this.vault = vault;
    this.listener = listener;
    this.checkpoint = saved;
    this.content = content;
    this.savedIndex = saved.index();
    tellOfView();
  }

  /**
   * Writes a register's snapshot to a store, as a node that starts would look for it. It blocks.
   */
  public static void copy(Snapshot snapshot, Store store) {
    StoredRegister.write(store, snapshot.checkpoint(), snapshot.next().join().orElseThrow());
  }

  /** Saves the state if it has changed, so that the log can be trimmed. */
  public void save() {
    Checkpoint reached = checkpoint;
    if (reached.index() != savedIndex) {
      savedIndex = reached.index();
      // Not thenRunAsync, which would hide a failure that must stop the node.
      var _ =
          vault
              .save(reached, content)
              .whenComplete((_, failure) -> seat.execute(() -> saved(reached, failure)));
    }
  }

  private void saved(Checkpoint reached, @Nullable Throwable failure) {
    if (failure != null) {
      throw new IllegalStateException("the directory's state could not be made durable", failure);
    }
    seat.group().saved(reached);
  }

  @Override
  public void deliver(Delivery delivery) {
    for (ByteBuffer message : delivery.messages()) {
      Offer offer = Offer.decode(message);
      if (offer.content().version() > content.version()
          && delivery.after().elapsedMillis() <= offer.expiresMillis()) {
        content = offer.content();
        listener.changed(content);
      }
    }
    reached(delivery.after());
  }

  @Override
  public byte[] backdate(ByteBuffer message, long lostMillis) {
    Offer offer = Offer.decode(message.duplicate());
    return new Offer(offer.content(), offer.expiresMillis() - lostMillis).encode();
  }

  /** A map that cannot be read would stop the node of every replica, at each start. */
  @Override
  public boolean canTake(ByteBuffer message) {
    try {
      Content offered = Offer.decode(message.duplicate()).content();
      Topology map = TopologyJson.unpack(offered.map(), Topology.class);
      return map != null && map.version() == offered.version();
    } catch (IOException | IllegalArgumentException _) {
      return false;
    }
  }

  @Override
  public void viewChanged(View view, Checkpoint after) {
    reached(after);
    tellOfView();
  }

  @Override
  public void barrierPassed(long barrier) {
    listener.barrierPassed(barrier);
  }

  @Override
  public void statusChanged(Status status) {
    listener.statusChanged(status);
  }

  @Override
  public CompletableFuture<Snapshot> snapshot() {
    return completedFuture(
        new Frozen(checkpoint, new ConcurrentLinkedQueue<>(List.of(content.encode()))));
  }

  @Override
  public CompletableFuture<Restore> restore(Checkpoint at) {
    return completedFuture(new Incoming(at));
  }

  private void tellOfView() {
    checkpoint.view().ifPresent(view -> listener.inEra(view.epoch().era(), view.roster().lineup()));
    checkpoint.view().ifPresent(view -> listener.afterDowntime(view.downtimeMillis()));
  }

  private void reached(Checkpoint after) {
    checkpoint = after;
    seat.group().applied(after);
    seat.group().attest(after, content.version());
  }

  private record Frozen(Checkpoint checkpoint, Queue<byte[]> chunks) implements Snapshot {
    @Override
    public CompletableFuture<Optional<byte[]>> next() {
      return completedFuture(Optional.ofNullable(chunks.poll()));
    }

    @Override
    public void close() {}
  }

  private final class Incoming implements Restore {
    private final Checkpoint at;
    private volatile Content received = Content.NONE;

    Incoming(Checkpoint at) {
      this.at = at;
    }

    @Override
    public CompletableFuture<Void> write(byte[] chunk) {
      return completedFuture(ByteBuffer.wrap(chunk))
          .thenAccept(bytes -> received = Content.decode(bytes));
    }

    @Override
    public CompletableFuture<Void> commit() {
      return completedFuture(received).thenComposeAsync(this::install, seat);
    }

    @Override
    public void abandon() {}

    private CompletableFuture<Void> install(Content restored) {
      checkpoint = at;
      content = restored;
      savedIndex = at.index();
      tellOfView();
      listener.changed(content);
      return vault.save(at, content);
    }
  }
}
