package io.viewq.service;

import io.viewq.group.Clock;
import io.viewq.group.Group;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Request;
import io.viewq.state.OwnedZones;
import io.viewq.state.Refusals;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Calls to be answered from the local state, once it has caught up with all that was finished when
 * they arrived. Those that arrive together share a barrier; none may use one that began earlier.
 *
 * <p>A small read can have an answer of megabytes. So behind the barrier each zone's reads of each
 * kind take turns with all others, and a run of listings holds up only listings of its own zone.
 */
final class BarrierReads {
  /** A run of reads must not hold up ticks or deliveries. */
  private static final long TURN_MILLIS = 10;

  /** A line's turn ends once its answers have this size, or with the run. */
  private static final int TURN_BYTES = 64 << 10;

  /** Building any answer takes about as long as this many more bytes of one. */
  private static final int LEAST_ANSWER_BYTES = 256;

  /**
   * A line whose one answer took longer than a turn then waits this long. Another request needs the
   * thread several times, for its barrier or its delivery, and would wait for such an answer each
   * time.
   */
  private static final long REST_MILLIS = 20;

  /** A small answer that takes this long, as the count of a wide wave does, rests as long again. */
  private static final long SLOW_MILLIS = 100;

  /** The time may have gone to a pause of the process instead. */
  private static final long LONGEST_REST_MILLIS = 1_000;

  private record Read(long barrier, Call call, Supplier<@Nullable Reply> answer) {}

  private record Line(String zone, Request.KindCase kind) {
    // Written out, since a record's own are slow under the node's compiler flags.
    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Line it && kind == it.kind && zone.equals(it.zone);
    }

    @Override
    public int hashCode() {
      return 31 * zone.hashCode() + kind.getNumber();
    }
  }

  private final Group group;
  private final OwnedZones zones;
  private final Clock clock;
  private final ArrayDeque<Read> waiting = new ArrayDeque<>();

  /** Those whose barrier has passed. The first line has the turn, and none is empty. */
  private final SequencedMap<Line, Deque<Read>> lines = new LinkedHashMap<>();

  private long requested;
  private long bytesOfTurn;
  private @Nullable Line resting;
  private long restEndMillis;

  BarrierReads(Group group, OwnedZones zones, Clock clock) {
    this.zones = zones;
    this.clock = clock;
    this.group = group;
  }

  /** An answer of null means that the call has gone elsewhere. */
  void add(Call call, Supplier<@Nullable Reply> answer) {
    waiting.add(new Read(requested + 1, call, answer));
  }

  /** Asks for one barrier for the reads that were added since the last. */
  void requestBarrier() {
    if (!waiting.isEmpty() && waiting.getLast().barrier() > requested) {
      group.barrier(++requested);
    }
  }

  void barrierPassed(long barrier) {
    while (!waiting.isEmpty() && waiting.getFirst().barrier() <= barrier) {
      joinLine(waiting.removeFirst());
    }
  }

  /** Like {@link #add}, for a call that has had its barrier. An answer may call this. */
  void addPassed(Call call, Supplier<@Nullable Reply> answer) {
    joinLine(new Read(0, call, answer));
  }

  /** The same, ahead of its line. So a line has one half-built answer at most. */
  void addFirst(Call call, Supplier<@Nullable Reply> answer) {
    lineOf(call).addFirst(new Read(0, call, answer));
  }

  private void joinLine(Read read) {
    lineOf(read.call()).add(read);
  }

  private Deque<Read> lineOf(Call call) {
    Line line = new Line(call.zone(), call.request().kind());
    return lines.computeIfAbsent(line, _ -> new ArrayDeque<>());
  }

  /**
   * Whether any can be answered now. A rest that is over is noticed by the next tick at the latest.
   */
  boolean hasPassed() {
    return lines.size() > 1 || (!lines.isEmpty() && !isResting(lines.firstEntry().getKey()));
  }

  /** Answers the reads whose barrier has passed, for a few milliseconds. */
  void answerPassed() {
    if (!hasPassed()) {
      return;
    }
    long endMillis = clock.monotonicMillis() + TURN_MILLIS;
    boolean hasTime;
    do {
      Map.Entry<Line, Deque<Read>> line = lines.firstEntry();
      boolean goesOn = !isResting(line.getKey()) && answerFirst(line.getKey(), line.getValue());
      hasTime = clock.monotonicMillis() < endMillis;
      if (line.getValue().isEmpty()) {
        lines.remove(line.getKey());
        bytesOfTurn = 0;
      } else if (!goesOn || !hasTime) {
        lines.putLast(line.getKey(), line.getValue());
        bytesOfTurn = 0;
      }
    } while (hasTime && hasPassed());
  }

  /** A read whose barrier has passed had its quorum, and lacked only this thread's time. */
  void giveUp(Predicate<Call> hopeless) {
    Call.giveUpIn(waiting, Read::call, hopeless);
    for (Queue<Read> line : lines.values()) {
      for (int left = line.size(); left > 0; left--) {
        Read read = line.remove();
        if (hopeless.test(read.call())) {
          read.call().refuse(Refusals.OVERLOADED);
        } else {
          line.add(read);
        }
      }
    }
    lines.values().removeIf(Queue::isEmpty);
  }

  /** Returns whether the line still has the turn. */
  private boolean answerFirst(Line line, Queue<Read> reads) {
    long beganMillis = clock.monotonicMillis();
    int bytes = answer(reads.remove());
    long tookMillis = clock.monotonicMillis() - beganMillis;
    boolean isLarge = bytes >= TURN_BYTES;
    if (tookMillis > (isLarge ? TURN_MILLIS : SLOW_MILLIS)) {
      resting = line;
      restEndMillis =
          clock.monotonicMillis()
              + (isLarge ? REST_MILLIS : Math.min(tookMillis, LONGEST_REST_MILLIS));
    }
    bytesOfTurn += LEAST_ANSWER_BYTES + bytes;
    return bytesOfTurn < TURN_BYTES;
  }

  private boolean isResting(Line line) {
    return line.equals(resting) && clock.monotonicMillis() < restEndMillis;
  }

  /** Returns the size of the answer. */
  private int answer(Read read) {
    if (read.call().isAbandoned()) {
      read.call().end();
      return 0;
    }
    Reply foreign = zones.refusalFor(read.call().zone());
    Reply reply = foreign != null ? foreign : read.answer().get();
    if (reply == null) {
      return 0;
    }
    read.call().finish(reply);
    return reply.getSerializedSize();
  }
}
