package io.viewq.group.member;

import io.viewq.group.Application;
import io.viewq.group.AwakeClock;
import io.viewq.group.Checkpoint;
import io.viewq.group.Delivery;
import io.viewq.group.DeliveryGate;
import io.viewq.group.Invariant;
import io.viewq.group.MemoryPool;
import io.viewq.group.Tuning;
import io.viewq.group.View;
import io.viewq.group.local.Local;
import io.viewq.group.log.Bundle;
import io.viewq.group.log.Entry;
import io.viewq.group.log.GroupLog;
import io.viewq.group.log.Mark;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.zip.CRC32C;

/**
 * Hands stable entries to the application, in order, as fast as it takes them. Nothing else in the
 * protocol waits for it, so a slow application delays no view.
 */
public final class Deliverer {
  /** A replica that delivers what was stable this long ago keeps up. */
  private static final long LAG_MILLIS = 1_000;

  private record Unapplied(long index, int bytes, int heapBytes, long deliveredAt) {}

  private final Tuning tuning;
  private final AwakeClock awake;
  private final GroupLog log;
  private final Application application;
  private final Predicate<Bundle> isOwn;
  private final long firstPosition;
  private final MemoryPool.Account memory;
  private final CRC32C checksum = new CRC32C();
  private final Deque<Unapplied> unapplied = new ArrayDeque<>();
  private final Deque<Entry> readAhead = new ArrayDeque<>();

  private Checkpoint delivered;
  private Mark installed;
  private long savedIndex;
  private long unappliedBytes;
  private long limitBytes = Long.MAX_VALUE;
  private DeliveryGate gate = DeliveryGate.OPEN;
  private Optional<DeliveryGate.Obstacle> obstacle = Optional.empty();
  private boolean reading;
  private boolean paused;

  private long goalIndex = Long.MAX_VALUE;
  private long goalSetAt;

  public Deliverer(
      Local local,
      Application application,
      OwnMulticasts outbox,
      Checkpoint saved,
      long firstPosition) {
    this(
        local.log(),
        local.memory().deliveries(),
        local.tuning(),
        local.awake(),
        application,
        outbox::sent,
        saved,
        firstPosition);
  }

  /** {@code isOwn} is asked once about each bundle: see {@link Delivery#local}. */
  public Deliverer(
      GroupLog log,
      MemoryPool.Account memory,
      Tuning tuning,
      AwakeClock awake,
      Application application,
      Predicate<Bundle> isOwn,
      Checkpoint saved,
      long firstPosition) {
    this.firstPosition = firstPosition;
    this.tuning = tuning;
    this.awake = awake;
    this.log = log;
    this.application = application;
    this.isOwn = isOwn;
    this.memory = memory;
    delivered = saved;
    installed = Mark.of(saved);
    savedIndex = saved.index();
  }

  public Checkpoint delivered() {
    return delivered;
  }

  public long appliedIndex() {
    return unapplied.isEmpty() ? delivered.index() : unapplied.element().index - 1;
  }

  public long savedIndex() {
    return savedIndex;
  }

  public void limitTo(long bytes) {
    limitBytes = bytes;
  }

  public void setGate(DeliveryGate next) {
    gate = next;
  }

  /** Returns what the next entry waited for when it was last tried. */
  public Optional<DeliveryGate.Obstacle> obstacle() {
    return obstacle;
  }

  /** Whether the next entry may wait until an operator acts. */
  public boolean isBlocked() {
    return obstacle.isPresent() && obstacle.get().isLasting();
  }

  public void deliver() {
    while (!paused
        && !reading
        && delivered.index() < log.stable()
        && unappliedBytes < Math.min(tuning.windowBytes(), limitBytes)) {
      long next = delivered.index() + 1;
      if (!readAhead.isEmpty()) {
        List<ByteBuffer> messages = messagesOf(readAhead.element());
        if (mustWait(messages)) {
          return;
        }
        deliver(readAhead.remove(), messages);
      } else if (!log.isInMemory(next)) {
        read(next);
        return;
      } else if (memory.askFor(log.entry(next).heapBytes())) {
        List<ByteBuffer> messages = messagesOf(log.entry(next));
        if (mustWait(messages)) {
          return;
        }
        memory.take(log.entry(next).heapBytes());
        deliver(log.entry(next), messages);
      } else {
        return;
      }
    }
  }

  private static List<ByteBuffer> messagesOf(Entry entry) {
    return entry instanceof Entry.Messages it ? it.bundle().messages() : List.of();
  }

  private boolean mustWait(List<ByteBuffer> messages) {
    obstacle = gate.obstacleTo(messages);
    return obstacle.isPresent();
  }

  private void read(long index) {
    Mark installedBefore = installed;
    reading =
        log.tryToRead(
            index,
            memory,
            entries -> {
              reading = false;
              if (installed.equals(installedBefore)) {
                Invariant.check(!entries.isEmpty(), "entry %s was trimmed before delivery", index);
                entries.forEach(entry -> memory.take(entry.heapBytes()));
                readAhead.addAll(entries);
              }
            });
  }

  private void deliver(Entry entry, List<ByteBuffer> messages) {
    long index = delivered.index() + 1;
    long timeMillis = entry.stamp().timeMillis();
    long digest = digestWith(entry);
    Invariant.check(timeMillis >= delivered.timeMillis(), "group time ran backwards");
    log.delivered(entry);
    unapplied.add(new Unapplied(index, entry.size(), entry.heapBytes(), awake.now()));
    unappliedBytes += entry.size();
    switch (entry) {
      case Entry.Messages(_, Bundle bundle, _) -> {
        delivered = delivered.afterMessages(messages.size(), timeMillis, digest);
        application.deliver(new Delivery(bundle.node(), isOwn.test(bundle), messages, delivered));
      }
      case Entry.ViewChange(_, View view, _) -> {
        long position = index == 1 ? firstPosition : delivered.position() + 1;
        delivered = delivered.afterView(view, position, timeMillis, digest);
        application.viewChanged(view, delivered);
      }
    }
  }

  private long digestWith(Entry entry) {
    checksum.reset();
    checksum.update(entry.bytes());
    // Both steps are one-to-one, so once two replicas' digests differ they stay different.
    long mixed = (delivered.digest() + checksum.getValue()) * 0x9E3779B97F4A7C15L;
    return mixed ^ (mixed >>> 29);
  }

  public void applied(Checkpoint checkpoint) {
    while (!unapplied.isEmpty()
        && unapplied.element().index <= checkpoint.index()
        && isCurrent(checkpoint)) {
      Unapplied done = unapplied.remove();
      unappliedBytes -= done.bytes;
      memory.giveBack(done.heapBytes);
    }
  }

  public void saved(Checkpoint checkpoint) {
    if (isCurrent(checkpoint)) {
      savedIndex = Math.max(savedIndex, checkpoint.index());
    }
  }

  /** The application's word on a state that a snapshot has replaced may still be on its way. */
  private boolean isCurrent(Checkpoint checkpoint) {
    return !installed.isAfter(Mark.of(checkpoint));
  }

  /** Stops delivering, and returns whether the application has finished all that it was given. */
  public boolean pause() {
    paused = true;
    return unapplied.isEmpty();
  }

  public void resume() {
    paused = false;
  }

  /** Goes on from a snapshot that the application has installed. */
  public void restartAt(Checkpoint checkpoint) {
    delivered = checkpoint;
    installed = Mark.of(checkpoint);
    savedIndex = checkpoint.index();
    readAhead.forEach(entry -> memory.giveBack(entry.heapBytes()));
    readAhead.clear();
    obstacle = Optional.empty();
  }

  /** Whether delivery has reached the sequencer's stable index, or where that was a moment ago. */
  public boolean keepsUpWith(long stableIndex) {
    if (delivered.index() >= Math.min(goalIndex, stableIndex)) {
      goalIndex = stableIndex;
      goalSetAt = awake.now();
    } else if (awake.since(goalSetAt) > LAG_MILLIS) {
      goalIndex = Long.MAX_VALUE;
    }
    return goalIndex != Long.MAX_VALUE;
  }

  /**
   * Whether it did not {@linkplain #keepsUpWith keep up} when last asked, or the application is as
   * far behind with what it was given. A window of small entries can be minutes of work.
   */
  public boolean lags() {
    return goalIndex == Long.MAX_VALUE || unappliedMillis() > LAG_MILLIS || isBlocked();
  }

  /** Returns for how long the application has had the oldest entry that it has yet to apply. */
  public long unappliedMillis() {
    return unapplied.isEmpty() ? 0 : awake.since(unapplied.element().deliveredAt);
  }
}
