package io.viewq.node.standby;

import io.viewq.group.Checkpoint;
import io.viewq.group.Clock;
import io.viewq.group.Snapshot;
import io.viewq.group.copy.CopySource.Goal;
import io.viewq.node.standby.StandbyMessage.PullChunks;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A snapshot that a copy is pulling. It keeps the chunks that it has sent until later ones are
 * asked for, so an answer that a cut has lost can be given again, and reads as much ahead.
 */
final class Donation {
  private record Asked(PullChunks request, Consumer<StandbyMessage> answer) {}

  private final int group;
  private final Optional<Goal> goal;
  private final Clock clock;
  private final Executor ordering;
  private final Deque<byte[]> chunks = new ArrayDeque<>();

  private @Nullable Snapshot snapshot;
  private @Nullable Asked asked;
  private long firstChunk;
  private long keptBytes;
  private long wantedBytes;
  private long askedAtMillis;
  private boolean isReading;
  private boolean hasEnded;
  private boolean isAllSent;
  private boolean isClosed;

  Donation(int group, StandbyContext.Donor donor, Clock clock, Executor ordering) {
    this.group = group;
    this.goal = donor.source().goal();
    this.clock = clock;
    this.ordering = ordering;
    var _ = donor.snapshot().get().whenCompleteAsync((taken, _) -> opened(taken), ordering);
  }

  int group() {
    return group;
  }

  /** Returns the index at which the snapshot was taken, or 0 until it has been. */
  long index() {
    return snapshot == null ? 0 : snapshot.checkpoint().index();
  }

  long idleMillis() {
    return clock.monotonicMillis() - askedAtMillis;
  }

  /** Whether the last chunk has been sent, though it may have been lost. */
  boolean isAllSent() {
    return isAllSent;
  }

  boolean isClosed() {
    return isClosed;
  }

  private void opened(@Nullable Snapshot taken) {
    snapshot = taken;
    if (taken == null || isClosed) {
      close();
    } else {
      step(taken);
    }
  }

  /** A request takes the place of an earlier one, which its sender has given up. */
  void take(PullChunks request, Consumer<StandbyMessage> answer) {
    askedAtMillis = clock.monotonicMillis();
    if (isClosed
        || request.firstChunk() < firstChunk
        || request.firstChunk() > firstChunk + chunks.size()) {
      answer.accept(new StandbyMessage.Nothing());
      return;
    }
    for (; firstChunk < request.firstChunk(); firstChunk++) {
      keptBytes -= chunks.remove().length;
    }
    asked = new Asked(request, answer);
    wantedBytes = 2L * request.maxBytes();
    if (snapshot != null) {
      step(snapshot);
    }
  }

  private void step(Snapshot open) {
    if (asked != null && (hasEnded || keptBytes >= asked.request().maxBytes())) {
      answer(asked, open);
      asked = null;
    }
    if (!isReading && !hasEnded && keptBytes < wantedBytes) {
      isReading = true;
      var _ = open.next().whenCompleteAsync((chunk, _) -> read(open, chunk), ordering);
    }
  }

  @SuppressWarnings({"NullableOptional", "OptionalNotPresent"}) // Null is how a future fails.
  private void read(Snapshot open, @Nullable Optional<byte[]> chunk) {
    isReading = false;
    if (chunk == null || isClosed) {
      close();
      return;
    }
    hasEnded = chunk.isEmpty();
    chunk.ifPresent(chunks::add);
    keptBytes += chunk.map(bytes -> bytes.length).orElse(0);
    step(open);
  }

  private void answer(Asked to, Snapshot open) {
    List<byte[]> part = new ArrayList<>();
    long bytes = 0;
    for (Iterator<byte[]> next = chunks.iterator();
        next.hasNext() && bytes < to.request().maxBytes(); ) {
      part.add(next.next());
      bytes += part.getLast().length;
    }
    Optional<Checkpoint> checkpoint = Optional.of(open.checkpoint()).filter(_ -> firstChunk == 0);
    isAllSent = hasEnded && part.size() == chunks.size();
    to.answer().accept(new StandbyMessage.Chunks(checkpoint, goal, part, isAllSent));
  }

  void close() {
    isClosed = true;
    chunks.clear();
    if (asked != null) {
      asked.answer().accept(new StandbyMessage.Nothing());
      asked = null;
    }
    if (snapshot != null) {
      snapshot.close();
      snapshot = null;
    }
  }
}
