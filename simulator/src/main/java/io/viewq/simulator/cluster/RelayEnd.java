package io.viewq.simulator.cluster;

import static java.util.Objects.requireNonNull;

import io.viewq.group.NodeId;
import io.viewq.node.peer.RelayLinks;
import io.viewq.simulator.core.Scheduler;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * One end of a relay link, as TCP and a real node's link make it together. Nothing is lost or
 * reordered while it lasts: what meets a cut or a loss is sent again, by the kernel, so also while
 * the process is paused or dead. The dialling end gives that up after a second. Each end shows
 * signs of life unless it may rest, and resets a link that has been silent for a second.
 */
final class RelayEnd implements RelayLinks.End {
  private static final int CHECK_MILLIS = 100;
  private static final int SILENCE_MILLIS = 1_000;
  private static final int RESEND_MILLIS = 200;
  private static final int MAX_FRAME_BYTES = 32 << 20;

  private enum State {
    NEW,
    OPEN,
    CLOSED
  }

  private final SimulatedRelayLinks owner;
  private final RelayLinks.Listener listener;
  private final Network network;
  private final Scheduler scheduler;
  private final long boot;

  /** What the kernel has yet to get across, each as the other end's step on reading it. */
  private final Queue<Runnable> unsent = new ArrayDeque<>();

  private @Nullable RelayEnd other;
  private State state = State.NEW;
  private boolean isResending;
  private int resendingMillis;
  private boolean isChecking;
  private boolean sentSinceCheck;
  private int silentMillis;
  private long lastArrivalMicros;

  RelayEnd(SimulatedRelayLinks owner, RelayLinks.Listener listener) {
    this.owner = owner;
    this.listener = listener;
    this.network = owner.node.cluster.network();
    this.scheduler = owner.node.world.scheduler();
    this.boot = owner.node.clock.boots();
  }

  @Override
  public NodeId peer() {
    return requireNonNull(other).owner.node.id();
  }

  void join(RelayEnd opposite) {
    other = opposite;
    opposite.other = this;
  }

  void open() {
    state = State.OPEN;
    owner.opened(this);
    endRest();
  }

  /** Sends the answering hello. The step runs at the other end, ahead of any frame. */
  void greet(Runnable onArrival) {
    write(onArrival);
  }

  /** Ends a link whose greeting came too late. The listener never hears of it. */
  void refuse() {
    state = State.CLOSED;
    write(other()::close);
  }

  @Override
  public void send(ByteBuffer head, byte[] body) {
    if (state == State.OPEN) {
      ByteBuffer frame = ByteBuffer.allocate(head.remaining() + body.length).put(head).put(body);
      sentSinceCheck = true;
      endRest();
      write(() -> other().read(frame.flip()));
    }
  }

  @Override
  public int maxFrameBytes() {
    return MAX_FRAME_BYTES;
  }

  @Override
  public boolean hasRoom() {
    return state == State.OPEN;
  }

  @Override
  public boolean isAmidFrame() {
    return false;
  }

  /** The reset is sent once, and so may be lost. */
  @Override
  public void abort() {
    if (state == State.OPEN) {
      owner.node.world.trace().reach("relay link reset");
      close();
      if (getsAcross()) {
        carry(other()::close);
      }
    }
  }

  /**
   * Says that the process has ended. Its kernel sends the rest and then closes the link.
   *
   * @param isSilent whether the machine went with it, so that nothing more is sent
   */
  void died(boolean isSilent) {
    state = State.CLOSED;
    if (!isSilent) {
      write(other()::close);
    }
  }

  private void close() {
    if (state == State.OPEN) {
      state = State.CLOSED;
      unsent.clear();
      owner.closed(this);
      owner.lane.execute(() -> listener.closed(this));
    }
  }

  private void read(ByteBuffer frame) {
    if (state == State.OPEN) {
      silentMillis = 0;
      if (frame.hasRemaining()) {
        endRest();
        listener.received(this, frame);
      }
    }
  }

  private void endRest() {
    if (!isChecking) {
      isChecking = true;
      silentMillis = 0;
      owner.lane.after(CHECK_MILLIS, this::check);
    }
  }

  private void check() {
    if (state != State.OPEN || listener.mayRest()) {
      isChecking = false;
      return;
    }
    silentMillis += CHECK_MILLIS;
    if (silentMillis > SILENCE_MILLIS) {
      abort();
      return;
    }
    if (!sentSinceCheck) {
      write(() -> other().read(ByteBuffer.allocate(0)));
    }
    sentSinceCheck = false;
    owner.lane.after(CHECK_MILLIS, this::check);
  }

  private void write(Runnable onArrival) {
    unsent.add(onArrival);
    if (!isResending) {
      transmit();
    }
  }

  private void transmit() {
    if (owner.node.clock.boots() != boot) {
      unsent.clear();
    }
    while (!unsent.isEmpty() && getsAcross()) {
      carry(unsent.remove());
      resendingMillis = 0;
    }
    if (listener instanceof RelayLinks.Dialler && resendingMillis > SILENCE_MILLIS) {
      unsent.clear();
      owner.lane.execute(this::close);
    }
    isResending = !unsent.isEmpty();
    if (isResending) {
      resendingMillis += RESEND_MILLIS;
      scheduler.afterMillis(RESEND_MILLIS, this::transmit);
    }
  }

  private boolean getsAcross() {
    return network.passes(owner.node.id(), other().owner.node.id());
  }

  private void carry(Runnable onArrival) {
    long nowMicros = scheduler.nowMicros();
    lastArrivalMicros = Math.max(lastArrivalMicros, nowMicros + network.latencyMicros());
    scheduler.afterMicros(lastArrivalMicros - nowMicros, () -> other().arrive(onArrival));
  }

  /** A running machine resets a link that it no longer has. */
  private void arrive(Runnable onArrival) {
    if (state != State.CLOSED) {
      owner.lane.execute(onArrival);
    } else if (owner.node.isRunning() && other().state == State.OPEN && getsAcross()) {
      carry(other()::close);
    }
  }

  private RelayEnd other() {
    return requireNonNull(other);
  }
}
