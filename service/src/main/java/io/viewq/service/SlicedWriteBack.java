package io.viewq.service;

import io.viewq.group.Checkpoint;
import io.viewq.state.StateMachine;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Spreads a write-back over many turns, so that the group serves meanwhile. Each turn encodes a
 * slice of the unwritten rows. A row that changes after that is encoded again, and the last turn
 * hands all to the store in one step. See journal/decisions/write-back-in-slices.md.
 */
final class SlicedWriteBack {
  /** Rows that take this much heap are encoded in about half a millisecond. */
  private static final long SLICE_BYTES = 256 << 10;

  /** Slices grow after each so many, so that they overtake any rate of changes. */
  private static final int SLICES_PER_GROWTH = 32;

  private final StateMachine state;

  /** The host asks for one write-back at a time. */
  private final List<Consumer<Checkpoint>> waiting = new ArrayList<>();

  private boolean isUnderWay;
  private int slices;

  SlicedWriteBack(StateMachine state) {
    this.state = state;
  }

  void begin() {
    if (!isUnderWay) {
      state.beginCarrying();
    }
    isUnderWay = true;
  }

  void begin(Consumer<Checkpoint> done) {
    waiting.add(done);
    begin();
  }

  boolean isUnderWay() {
    return isUnderWay;
  }

  void step() {
    if (!state.draft(SLICE_BYTES * (1 + slices++ / SLICES_PER_GROWTH))) {
      state.writeBack();
      end();
    }
  }

  /**
   * Writes back all that is left at once, whether or not any slice came before. It carries no row.
   */
  void finish() {
    state.stopCarrying();
    state.writeBack();
    end();
  }

  /** Tells those who wait what the store has. */
  void end() {
    isUnderWay = false;
    slices = 0;
    waiting.forEach(done -> done.accept(state.writtenBack()));
    waiting.clear();
  }
}
