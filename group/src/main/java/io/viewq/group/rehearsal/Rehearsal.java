package io.viewq.group.rehearsal;

import io.viewq.group.Application;
import io.viewq.group.Checkpoint;
import io.viewq.group.Delivery;
import io.viewq.group.EntryMemory;
import io.viewq.group.GroupConfig;
import io.viewq.group.Invariant;
import io.viewq.group.NodeId;
import io.viewq.group.Restore;
import io.viewq.group.Snapshot;
import io.viewq.group.Status;
import io.viewq.group.Tuning;
import io.viewq.group.View;
import io.viewq.group.detector.Pace;
import io.viewq.group.message.Message;
import io.viewq.group.replica.Replica;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Takes a group in memory through the usual failures. The JVM links each lambda, record and joining
 * of strings when it first runs, and so a node's first real flush took five times as long as its
 * second (journal/decisions/quiet-return.md).
 */
public final class Rehearsal extends MemoryHost {

  private static final List<NodeId> NODES =
      IntStream.rangeClosed(1, 5).mapToObj(NodeId::new).toList();
  private static final int STEP_MILLIS = 3 * Replica.TICK_MILLIS;

  private final List<View> views = new ArrayList<>();
  private int appendsToLose;
  private long barriers;

  private Rehearsal(RandomGenerator random) {
    super(random);
  }

  /** Plays it once, and returns the group's views. */
  public static List<View> play(RandomGenerator random) {
    Rehearsal group = new Rehearsal(random);
    group.found();
    group.loseSequencer(/* isSilent= */ true);
    group.loseSequencer(/* isSilent= */ false);
    group.sequencer().retire();
    group.work();
    return group.views;
  }

  private void found() {
    for (NodeId node : NODES) {
      start(
          new GroupConfig(node, NODES, Tuning.DEFAULT),
          new Onlooker(),
          emptyJournal(),
          new EntryMemory(1 << 20, 1 << 20, 1 << 20),
          Checkpoint.ORIGIN);
    }
    run(4 * STEP_MILLIS);
  }

  private void loseSequencer(boolean isSilent) {
    NodeId lost = views.getLast().sequencer();
    Replica absent = sequencer();
    appendsToLose = 1; // So the heir has an entry to fetch.
    absent.multicast(new byte[1]);
    absent.drain();
    replicas.remove(lost);
    if (isSilent) {
      tellAll(replica -> replica.setPace(lost, Pace.LATE));
    }
    tellAll(replica -> replica.suspect(lost, "went silent"));

    replicas.put(lost, absent);
    absent.multicast(new byte[1]);
    absent.drain();
    tellAll(
        replica -> {
          replica.setPace(lost, Pace.GOOD);
          replica.trust(lost);
          replica.reconnected(lost);
        });
  }

  private Replica sequencer() {
    return Invariant.present(replicas.get(views.getLast().sequencer()));
  }

  private void tellAll(Consumer<Replica> event) {
    replicas.values().forEach(event);
    work();
  }

  private void work() {
    for (Replica replica : replicas.values()) {
      replica.multicast(new byte[1]);
      replica.barrier(++barriers);
    }
    run(STEP_MILLIS);
    replicas.values().forEach(replica -> replica.applied(replica.delivered()));
  }

  @Override
  protected boolean carries(Message message) {
    return !(message instanceof Message.Append) || appendsToLose-- <= 0;
  }

  private final class Onlooker implements Application {
    @Override
    public void viewChanged(View view, Checkpoint after) {
      if (view.id() > views.size()) {
        views.add(view);
      }
    }

    @Override
    public void deliver(Delivery delivery) {}

    @Override
    public void barrierPassed(long barrier) {}

    @Override
    public void statusChanged(Status status) {}

    @Override
    public CompletableFuture<Snapshot> snapshot() {
      return new CompletableFuture<>();
    }

    @Override
    public CompletableFuture<Restore> restore(Checkpoint checkpoint) {
      return new CompletableFuture<>();
    }
  }
}
