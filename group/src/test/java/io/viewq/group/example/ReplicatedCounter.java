package io.viewq.group.example;

import io.viewq.group.Application;
import io.viewq.group.Checkpoint;
import io.viewq.group.Delivery;
import io.viewq.group.Group;
import io.viewq.group.Invariant;
import io.viewq.group.Restore;
import io.viewq.group.Snapshot;
import io.viewq.group.Status;
import io.viewq.group.View;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** The smallest application of a group: a number to which any member may add. */
final class ReplicatedCounter implements Application {
  private final Supplier<Group> group;
  private final List<String> history = new ArrayList<>();

  private long value;
  private boolean subtracts = true;
  private Checkpoint checkpoint = Checkpoint.ORIGIN;

  ReplicatedCounter(Supplier<Group> group) {
    this.group = group;
  }

  /** Changes nothing yet: like every other member, this one adds when the message is delivered. */
  void add(long amount) {
    group.get().multicast(toBytes(amount));
  }

  /** Stands for a bug or a flipped bit. */
  void corrupt() {
    value ^= 4;
  }

  /** Stands for a release that no longer knows what a negative amount did. */
  void dropSubtraction() {
    subtracts = false;
  }

  @Override
  public boolean isOutdated(ByteBuffer message) {
    return !subtracts && message.getLong(message.position()) < 0;
  }

  long value() {
    return value;
  }

  /** Returns the value at each view. Virtual synchrony makes it the same on every member. */
  List<String> history() {
    return history;
  }

  @Override
  public void deliver(Delivery delivery) {
    for (ByteBuffer message : delivery.messages()) {
      Invariant.check(!isOutdated(message), "an outdated message was delivered");
      value += message.getLong();
    }
    reached(delivery.after());
  }

  @Override
  public void viewChanged(View view, Checkpoint after) {
    history.add(view.members() + " under " + view.sequencer() + " at " + value);
    reached(after);
  }

  private void reached(Checkpoint after) {
    checkpoint = after;
    group.get().applied(after);
    group.get().attest(after, value);
    // A real application says this only once its state and the checkpoint are on disk.
    group.get().saved(after);
  }

  @Override
  public void barrierPassed(long barrier) {}

  @Override
  public void statusChanged(Status status) {}

  @Override
  public CompletableFuture<Snapshot> snapshot() {
    Checkpoint at = checkpoint;
    List<byte[]> chunks = new ArrayList<>(List.of(toBytes(value)));
    return CompletableFuture.completedFuture(
        new Snapshot() {
          @Override
          public Checkpoint checkpoint() {
            return at;
          }

          @Override
          public CompletableFuture<Optional<byte[]>> next() {
            return CompletableFuture.completedFuture(
                chunks.isEmpty() ? Optional.empty() : Optional.of(chunks.removeFirst()));
          }

          @Override
          public void close() {}
        });
  }

  @Override
  public CompletableFuture<Restore> restore(Checkpoint at) {
    return CompletableFuture.completedFuture(
        new Restore() {
          private long received;

          @Override
          public CompletableFuture<Void> write(byte[] chunk) {
            received = ByteBuffer.wrap(chunk).getLong();
            return CompletableFuture.completedFuture(null);
          }

          @Override
          public CompletableFuture<Void> commit() {
            value = received;
            checkpoint = at;
            return CompletableFuture.completedFuture(null);
          }

          @Override
          public void abandon() {}
        });
  }

  private static byte[] toBytes(long number) {
    return ByteBuffer.allocate(Long.BYTES).putLong(number).array();
  }
}
