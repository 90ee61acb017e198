package io.viewq.client.engine;

import io.viewq.client.io.Connection;
import io.viewq.client.io.EventLoop;
import io.viewq.client.io.Frame;
import io.viewq.protocol.AddressBook;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Request;
import java.io.IOException;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** The way to one node: a connection when one is wanted, and what is known of the node's health. */
final class Link implements Connection.Listener {
  /** Hears what happens on links. */
  interface Listener {
    void onReply(Link from, Reply reply);

    void onUnauthenticated(Reply refusal);

    void onLinkLost();

    /** Returns the request for what the client lacks of the map, which serves as a ping. */
    Request mapQuestion();

    /** The node is shutting down, and serves on for a moment. */
    void onLeaving(Link link);
  }

  // It belongs to no exchange.
  private static final long PING_ID = 0;

  // A new connection needs a look-up and a handshake before the round trip that is being timed.
  private static final int HANDSHAKE_ALLOWANCE = 4;
  // TLS adds a round trip or two, and arithmetic that a slow device notices.
  private static final int TLS_HANDSHAKE_ALLOWANCE = 8;
  private static final long HANDSHAKE_SPREAD_MILLIS = 20_000;
  private static final long MIN_RECONNECT_MILLIS = 50;
  // A token supplier may fail for a moment, such as while its file is being replaced.
  private static final int TOKEN_RETRIES = 2;

  // After a silence this long a node has lost its roles, and takes seconds to catch up.
  private static final long ABSENCE_MILLIS = 1_000;
  private static final long CATCH_UP_MILLIS = 6_000;

  private static final long RECOVERY_MILLIS = 20_000;
  private static final long DEAD_AFTER_MILLIS = 10_000;
  private static final long UNWANTED_AFTER_MILLIS = 12_000;
  private static final long KEEP_ALIVE_MILLIS = 20_000;
  // Reached only if copies that were answered elsewhere pile up behind a crawling connection.
  private static final int MAX_BACKLOG = 1 << 20;

  private final EventLoop loop;
  private final Address address;
  private final Credentials credentials;
  private final HedgeDelay hedgeDelay;
  private final Listener listener;

  private @Nullable Connection connection;
  private boolean greeted;
  private boolean leaving;
  private boolean pinging;
  private long pingNumber;
  private long pingedAt;
  private long heardAt;
  // When the node was first asked for something that it can answer at once, since it was heard.
  private long owedSince = EventLoop.NEVER;
  private long behindUntil;
  private long wantedAt;
  private long opensAt = EventLoop.NEVER;
  private int failures;
  private long reconnectAt;
  private @Nullable String lastFailure;
  // Whether the last failure was that one end did not accept the other.
  private boolean rejected;

  Link(
      EventLoop loop,
      Address address,
      Credentials credentials,
      HedgeDelay hedgeDelay,
      Listener listener) {
    this.credentials = credentials;
    this.loop = loop;
    this.address = address;
    this.hedgeDelay = hedgeDelay;
    this.listener = listener;
  }

  /** Says that the node may be needed later, when the name server could be down. */
  void prepare() {
    AddressBook.SHARED.prepare(address.host);
  }

  boolean isOpen() {
    return connection != null;
  }

  /** Whether the node has answered on the present connection. */
  boolean isEstablished() {
    return greeted;
  }

  /** Returns until when its handshake waited for its turn in this process. */
  long heldUpUntil() {
    return connection == null ? 0 : connection.heldUpUntil();
  }

  /** Puts its handshake ahead of those that no request waits for. */
  void hurry() {
    if (connection != null) {
      connection.hurry();
    }
  }

  /** Whether it is open, or may be opened now. */
  boolean isAvailable() {
    return isOpen() || loop.polledAt() >= reconnectAt;
  }

  /** Whether the node owes an answer, and has sent nothing at all for too long. */
  boolean isSilent() {
    return loop.polledAt() >= silentAt();
  }

  /** Returns how long the node has owed an answer and sent nothing; negative if it owes none. */
  long owedMillis() {
    return loop.polledAt() - blamedSince();
  }

  /** Whether it has left even a ping unanswered for that long, so is not just in a view change. */
  boolean isUnheardFor(long millis) {
    return isSilent() && pinging && Math.min(owedMillis(), loop.polledAt() - pingedAt) >= millis;
  }

  /** Returns until when a node that has been away is probably still catching up. */
  long behindUntil() {
    return behindUntil;
  }

  /** Whether the node has asked this client to go elsewhere. */
  boolean isLeaving() {
    return leaving;
  }

  /** Whether the last attempt to connect ended over a certificate or the token. */
  boolean isRejected() {
    return rejected && !isOpen();
  }

  /** Whether nothing is to be hoped of the node for now. */
  boolean isFailing() {
    return isOpen() ? isSilent() : lastFailure != null;
  }

  /** Whether it has failed since the node last answered, or is silent now. */
  boolean isInDoubt() {
    return lastFailure != null || isSilent();
  }

  /** Whether it has failed so recently that the node may well be down, or still starting. */
  boolean hasFailedLately() {
    return lastFailure != null && loop.polledAt() - reconnectAt < RECOVERY_MILLIS;
  }

  boolean uses(Connection other) {
    return other.equals(connection);
  }

  /** Opens the link if it is closed, and keeps it open for a while. */
  Connection want() {
    wantedAt = loop.polledAt();
    if (connection != null) {
      return connection;
    }
    Connection opened =
        Connection.open(loop, address.host, address.nativePort(), credentials.trust, this);
    connection = opened;
    opensAt = EventLoop.NEVER;
    presentCredentials(opened);
    ping();
    return opened;
  }

  /** The token comes from the application's code, which may throw anything. */
  private void presentCredentials(Connection opened) {
    try {
      credentials.presentOn(opened);
    } catch (Throwable e) {
      opened.close();
      // The caller is in the middle of sending, and must not see the link close under it.
      loop.schedule(
          loop.polledAt(),
          () -> {
            if (uses(opened)) {
              fail("the token supplier failed: " + e, /* isRejection= */ failures >= TOKEN_RETRIES);
            }
          });
    }
  }

  /**
   * Like {@link #want}, for a link that the client can do without. A failover sends thousands of
   * devices after a new sequencer and a new standby at the same moment, and their TLS handshakes
   * would slow the survivors just when they have most to do. So each picks a later moment.
   */
  void wantEventually() {
    // A moment that was drawn for an earlier need has long passed, for all devices alike.
    boolean isNewNeed =
        opensAt == EventLoop.NEVER || loop.polledAt() - wantedAt >= UNWANTED_AFTER_MILLIS;
    wantedAt = loop.polledAt();
    if (connection == null && credentials.trust != null && isNewNeed) {
      opensAt = loop.polledAt() + ThreadLocalRandom.current().nextLong(HANDSHAKE_SPREAD_MILLIS);
    }
    if (opensAt == EventLoop.NEVER || loop.polledAt() >= opensAt) {
      want();
    }
  }

  /** Sends a request, and returns the connection that carries it. */
  Connection send(Frame frame) {
    Connection open = want();
    open.hurry();
    open.send(frame);
    if (frame.request().getWrite().getWaitMs() == 0) {
      expectAnswer();
    }
    if (open.backlog() > MAX_BACKLOG) {
      onLost("too slow to take requests");
    }
    return open;
  }

  /** Asks the node for a sign of life, and the cluster's map. */
  void ping() {
    if (connection != null) {
      expectAnswer();
      if (!pinging) {
        pinging = true;
        connection.send(new Frame(listener.mapQuestion()).withId(PING_ID));
        pingedAt = EventLoop.now();
        pingNumber = connection.lastSent();
      }
    }
  }

  /** Pings the node if it has been quiet for that long, and returns when to look at it again. */
  long watch(long quietMillis) {
    wantedAt = loop.polledAt();
    pingIfQuiet(quietMillis);
    return owedSince == EventLoop.NEVER ? heardAt + quietMillis : silentAt();
  }

  /** Closes a connection that is dead or no longer wanted, and keeps any other alive. */
  void tidy() {
    if (connection == null || connection.isInLine()) {
      return;
    }
    if (owedMillis() >= DEAD_AFTER_MILLIS) {
      onLost("silent");
    } else if (loop.polledAt() - wantedAt >= UNWANTED_AFTER_MILLIS) {
      close();
    } else {
      pingIfQuiet(KEEP_ALIVE_MILLIS);
    }
  }

  void close() {
    if (connection != null) {
      connection.close();
      connection = null;
      greeted = false;
      leaving = false;
      pinging = false;
      owedSince = EventLoop.NEVER;
      listener.onLinkLost();
    }
  }

  /** Says what is wrong with the node, if anything is known to be. */
  @Nullable String problem() {
    String problem = isSilent() ? "silent" : lastFailure;
    return problem == null ? null : address + ": " + problem;
  }

  @Override
  public void onSignOfLife() {
    if (owedMillis() >= ABSENCE_MILLIS && greeted && isSilent()) {
      behindUntil = loop.polledAt() + CATCH_UP_MILLIS;
    }
    heardAt = loop.polledAt();
    owedSince = EventLoop.NEVER;
  }

  @Override
  public void onFrame(byte[] bytes, int offset, int length) throws IOException {
    Reply reply = Reply.parser().parseFrom(bytes, offset, length);
    if (reply.getFailure().getCode() == ErrorCode.UNAUTHENTICATED) {
      onUnauthenticated(reply);
      return;
    }
    if (reply.getLeaving()) {
      leaving = true;
      listener.onLeaving(this);
      return;
    }
    greeted = true;
    failures = 0;
    lastFailure = null;
    rejected = false;
    pinging &= reply.getId() != PING_ID;
    listener.onReply(this, reply);
  }

  @Override
  public void onLost(String cause) {
    fail(cause, /* isRejection= */ false);
  }

  @Override
  public void onTlsRefused(String cause) {
    fail(
        "TLS failed ("
            + cause
            + "). Check that the cluster is secure, that its authority is trusted and that the host's name is right.",
        /* isRejection= */ true);
  }

  /**
   * A token that has expired since it was accepted may have a successor, which the next try uses.
   */
  private void onUnauthenticated(Reply refusal) {
    if (connection != null) {
      if (!greeted) {
        connection.markRefusedFrom(1);
      } else if (refusal.getId() == PING_ID) {
        connection.markRefusedFrom(pingNumber);
      }
      listener.onUnauthenticated(refusal);
      fail(refusal.getFailure().getMessage(), /* isRejection= */ !greeted);
    }
  }

  private void fail(String cause, boolean isRejection) {
    rejected = isRejection;
    lastFailure = cause;
    reconnectAt = EventLoop.now() + Backoff.millis(++failures, MIN_RECONNECT_MILLIS);
    close();
  }

  private void pingIfQuiet(long quietMillis) {
    if (loop.polledAt() - heardAt >= quietMillis) {
      ping();
    }
  }

  private void expectAnswer() {
    if (owedSince == EventLoop.NEVER) {
      owedSince = EventLoop.now();
    }
  }

  private long silentAt() {
    return owedSince == EventLoop.NEVER
        ? EventLoop.NEVER
        : blamedSince() + hedgeDelay.millis() * (greeted ? 1 : handshakeAllowance());
  }

  private long blamedSince() {
    return Math.max(owedSince, heldUpUntil());
  }

  private int handshakeAllowance() {
    return credentials.trust == null ? HANDSHAKE_ALLOWANCE : TLS_HANDSHAKE_ALLOWANCE;
  }
}
