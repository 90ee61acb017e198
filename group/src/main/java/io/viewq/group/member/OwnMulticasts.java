package io.viewq.group.member;

import io.viewq.group.Application;
import io.viewq.group.Epoch;
import io.viewq.group.Group;
import io.viewq.group.Invariant;
import io.viewq.group.NodeId;
import io.viewq.group.local.Local;
import io.viewq.group.local.Silence;
import io.viewq.group.log.Bundle;
import io.viewq.group.log.Entry;
import io.viewq.group.message.Message;
import io.viewq.group.message.SequencerTimes;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/**
 * A member's own multicasts, from the application's call until they are stable.
 *
 * <p>Only a window of them is bundled and sent. The rest of a backlog waits here, unordered, which
 * is why a flush costs the same however much is in flight.
 */
public final class OwnMulticasts {
  private static final long RESEND_MILLIS = 200;

  /** A large bundle is given more time, or its copies would only add to what delays it. */
  private static final long RESEND_BYTES_PER_MILLI = 2 << 10;

  /** Every flush loses a message's time on the way, which is not worth copying a backlog for. */
  private static final long NEGLIGIBLE_LOSS_MILLIS = 50;

  private final Local local;
  private final Application application;
  private final Silence sinceProgress;
  private final Lanes lanes;
  private final Deque<byte[]> unbundled = new ArrayDeque<>();
  private final Deque<Bundle> unstable = new ArrayDeque<>();

  private long sender;
  private long lastBundled;
  private long unstableBytes;

  /** So many unbundled messages stay plain, or the peers' preloaded copies would be of no use. */
  private int untilLastPreloaded;

  private Epoch epoch = Epoch.NONE;
  private NodeId sequencer;
  private long inherited;
  private boolean mustResend;

  /** Of the clock by which the application has dated the messages that are here. */
  private long elapsedOffsetMillis = Long.MIN_VALUE;

  public OwnMulticasts(Local local, Application application) {
    this.local = local;
    this.application = application;
    lanes = new Lanes(local, this::addPreloaded);
    sequencer = local.self();
    sinceProgress = new Silence(local.awake(), () -> local.flowTo(sequencer));
    sender = local.environment().random().nextLong();
  }

  public void add(byte[] message) {
    Invariant.check(message.length <= Group.MAX_MESSAGE_BYTES, "a message is too large");
    unbundled.add(message);
  }

  /** See {@link Group#multicastInLane}. */
  public void add(byte[] message, String lane) {
    lanes.add(message, lane);
  }

  private void addPreloaded(byte[] message) {
    add(message);
    untilLastPreloaded = unbundled.size();
  }

  boolean sent(Bundle bundle) {
    return bundle.sender() == sender && bundle.node().equals(local.self());
  }

  public void send(RouteToSequencer route) {
    followClock();
    if (!route.view().epoch().equals(epoch)) {
      // This log now holds the whole cut, so it shows exactly which bundles survived the flush.
      epoch = route.view().epoch();
      sequencer = route.view().sequencer();
      inherited = lastOrdered();
      mustResend = true;
      if (sequencer.equals(local.self())) {
        sendFirstMessage(route);
      }
    }
    if (mustResend || seemsLost()) {
      resend(route);
    }
    while (!unbundled.isEmpty() && unstableBytes < local.tuning().windowBytes()) {
      if (unstable.isEmpty()) {
        sinceProgress.restart();
      }
      Bundle bundle = nextBundle();
      unstable.add(bundle);
      unstableBytes += bundle.size();
      submit(route, bundle);
    }
  }

  /** Whether the window has opened for more since the last {@link #send}. */
  public boolean canSendMore() {
    return !mustResend && !unbundled.isEmpty() && unstableBytes < local.tuning().windowBytes();
  }

  /** Notes that what was sent may have been lost or refused. */
  public void interrupt() {
    mustResend = true;
  }

  public void stable(Bundle bundle) {
    if (sent(bundle)) {
      Bundle oldest = unstable.remove();
      Invariant.check(oldest.number() == bundle.number(), "a bundle was ordered out of turn");
      unstableBytes -= oldest.size();
      sinceProgress.restart();
    }
  }

  /**
   * Gives up all messages. After a snapshot nothing shows which of them it includes, so the
   * numbering starts again under a new identity.
   */
  public void giveUp() {
    lanes.clear();
    untilLastPreloaded = 0;
    unbundled.clear();
    unstable.clear();
    unstableBytes = 0;
    sender = local.environment().random().nextLong();
    lastBundled = 0;
    epoch = Epoch.NONE;
  }

  /** It has a sender of its own, so that it can pass the bundles that are sent again. */
  private void sendFirstMessage(RouteToSequencer route) {
    SequencerTimes times = local.groupClock().times();
    application
        .firstMessage(times.timeMillis(), times.timeMillis() + times.downtimeMillis())
        .ifPresent(
            message -> {
              long once = local.environment().random().nextLong();
              Bundle bundle = Bundle.of(local.self(), once, 1, List.of(message), message.length);
              route.sequencer().accept(new Message.Submit(epoch, route.view().id(), 0, bundle));
            });
  }

  private void followClock() {
    long offsetMillis = local.groupClock().elapsedOffsetMillis();
    if (offsetMillis + NEGLIGIBLE_LOSS_MILLIS < elapsedOffsetMillis) {
      backdate(elapsedOffsetMillis - offsetMillis);
    }
    elapsedOffsetMillis = offsetMillis;
  }

  /** Includes the bundles that are in the log, since a later flush may still cut them. */
  private void backdate(long lostMillis) {
    lanes.replaceAll(message -> application.backdate(ByteBuffer.wrap(message), lostMillis));
    for (int left = unbundled.size(); left > 0; left--) {
      unbundled.add(application.backdate(ByteBuffer.wrap(unbundled.remove()), lostMillis));
    }
    for (int left = unstable.size(); left > 0; left--) {
      Bundle old = unstable.remove();
      List<byte[]> messages =
          old.messages().stream().map(each -> application.backdate(each, lostMillis)).toList();
      Bundle dated = Bundle.of(old.node(), old.sender(), old.number(), messages, old.size());
      unstable.add(dated);
      unstableBytes += dated.size() - old.size();
    }
  }

  /** While the link is full, what was sent is most likely still in it. */
  private boolean seemsLost() {
    return !unstable.isEmpty()
        && sinceProgress.exceeds(RESEND_MILLIS + unstableBytes / RESEND_BYTES_PER_MILLI)
        && (sequencer.equals(local.self()) || local.environment().transport().hasRoom(sequencer));
  }

  private void resend(RouteToSequencer route) {
    long ordered = lastOrdered();
    for (Bundle bundle : List.copyOf(unstable)) {
      if (bundle.number() > ordered) {
        submit(route, bundle);
      }
    }
    mustResend = false;
    sinceProgress.restart();
  }

  private long lastOrdered() {
    for (Entry entry : local.log().unstable().reversed()) {
      if (entry instanceof Entry.Messages(_, Bundle bundle, _) && sent(bundle)) {
        return bundle.number();
      }
    }
    return lastBundled - unstable.size();
  }

  private Bundle nextBundle() {
    List<byte[]> messages = new ArrayList<>();
    int bytes = 0;
    while (!unbundled.isEmpty() && bytes + messages.size() < local.tuning().batchBytes()) {
      bytes += unbundled.element().length;
      messages.add(unbundled.remove());
    }
    Bundle bundle = Bundle.of(local.self(), sender, ++lastBundled, messages, bytes);
    boolean mayCompress =
        untilLastPreloaded == 0 && application.mayCompress(ByteBuffer.wrap(messages.getLast()));
    untilLastPreloaded = Math.max(0, untilLastPreloaded - messages.size());
    return mayCompress ? bundle.compressed() : bundle;
  }

  private void submit(RouteToSequencer route, Bundle bundle) {
    route.sequencer().accept(new Message.Submit(epoch, route.view().id(), inherited, bundle));
  }
}
