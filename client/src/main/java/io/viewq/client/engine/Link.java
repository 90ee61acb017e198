package io.viewq.client.engine;

import io.viewq.client.io.Connection;
import io.viewq.client.io.EventLoop;
import io.viewq.client.io.Frame;
import io.viewq.protocol.AddressBook;
import io.viewq.protocol.Requests;
import io.viewq.protocol.wire.DescribeCluster;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.FailureCause;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Request;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** The way to one node: a connection when one is wanted, and what is known of the node's health. */
final class Link implements Connection.Listener {
  /** Hears what happens on links. */
  interface Listener {
    void onReply(Link from, Reply reply);

    /** A node has answered on a new connection, so the token is good now. */
    void onAccepted();

    void onUnauthenticated(Reply refusal);

    void onLinkLost();

    /** Another node has said that a link's node seems silent. */
    void onDoubt();

    /** The node's machine has taken a connection. */
    void onReached(Link link);

    /** Returns the number of the latest exchange that has begun. */
    long lastExchangeNumber();

    /** Returns the request for what the client lacks of the map, which serves as a ping. */
    Request mapQuestion();

    /** The node is shutting down, and serves on for a moment. */
    void onLeaving(Link link);
  }

  // It belongs to no exchange.
  private static final long PING_ID = 0;
  private static final long WATCH_ID = 3;

  // A new connection needs a look-up and a handshake before the round trip that is being timed.
  private static final int HANDSHAKE_ALLOWANCE = 4;
  // TLS adds a round trip or two, and arithmetic that a slow device notices.
  private static final int TLS_HANDSHAKE_ALLOWANCE = 8;
  private static final long HANDSHAKE_SPREAD_MILLIS = 20_000;

  // Between redials in the hope of another node. It doubles while they follow each other.
  private static final long REDIAL_MILLIS = 500;
  private static final int MAX_REDIAL_DOUBLINGS = 5;
  private static final long REDIALS_LAPSE_MILLIS = 60_000;

  // Even a busy node is pinged this often while an answer is late, which bounds that answer's age.
  private static final long PROOF_MILLIS = 1_000;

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
  private final boolean isGiven;
  private final Credentials credentials;
  private final HedgeDelay hedgeDelay;
  private final Listener listener;
  private final Setbacks setbacks = new Setbacks();
  // By their nodes' numbers, the links of which this one's node has been asked to send word.
  private final Map<Integer, Link> watched = new HashMap<>(0);

  private @Nullable Connection connection;
  private LastingToken.@Nullable Reading presented;
  private Transfers transfers = new Transfers();
  // 0 until the node on the present connection has said it.
  private int nodeNumber;
  private long mapVersion;
  private long openedAt;
  private long greetingMillis;
  // The latest exchange when the present connection was opened, and when the last rejected one was.
  private long exchangeAtOpening;
  private long exchangeAtRejectedOpening;
  private boolean isTokenRefused;
  private boolean isTokenRevoked;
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
  private int redials;
  private boolean wasReached;
  private boolean isForeign;
  private boolean hasFailedUnanswered;
  private long refusedAt = Long.MIN_VALUE;
  private long probedAt = Long.MIN_VALUE;

  Link(
      EventLoop loop,
      Address address,
      boolean isGiven,
      Credentials credentials,
      HedgeDelay hedgeDelay,
      Listener listener) {
    this.credentials = credentials;
    this.loop = loop;
    this.address = address;
    this.isGiven = isGiven;
    this.hedgeDelay = hedgeDelay;
    this.listener = listener;
  }

  /** Says that the node may be needed later, when the name server could be down. */
  void prepare() {
    AddressBook.SHARED.prepare(address.host);
  }

  /** Whether the application named the address, which so may stand for several nodes. */
  boolean isGiven() {
    return isGiven;
  }

  /** Whether a node has ever accepted or rejected this client here. */
  boolean wasReached() {
    return wasReached;
  }

  /** Whether the address is from the map, and has led to another cluster. */
  boolean isForeign() {
    return isForeign;
  }

  boolean isOpen() {
    return connection != null;
  }

  /** Whether the node has answered on the present connection. */
  boolean isEstablished() {
    return greeted;
  }

  /** Whether not even the node's machine answers. A busy node's would. */
  boolean isUnreachable() {
    return connection != null && !connection.isConnected() && isSilent();
  }

  /** Whether the node's machine has taken the present connection. */
  boolean isConnected() {
    return connection != null && connection.isConnected();
  }

  /** Whether the present attempt to connect, or else the last, has had no answer of any kind. */
  boolean isOutOfReach() {
    return connection == null ? hasFailedUnanswered : !connection.isConnected();
  }

  /** Returns the version of the map that the node last said it has, or 0. */
  long mapVersion() {
    return mapVersion;
  }

  long openedAt() {
    return openedAt;
  }

  /** Returns how long the node took to answer on the present connection, once it has. */
  long greetingMillis() {
    return greetingMillis;
  }

  /** Returns when the node was last found not to be running. */
  long refusedAt() {
    return refusedAt;
  }

  /** Whether the last attempt to connect found the node not running. */
  boolean isDown() {
    return connection == null && refusedAt >= openedAt;
  }

  long probedAt() {
    return probedAt;
  }

  /** Tries to connect at once, whatever pause its failures have earned. See {@link Prober}. */
  void probe() {
    // Many routes may share the link.
    if (probedAt != loop.polledAt()) {
      probedAt = loop.polledAt();
      want().probe();
    }
  }

  long heardAt() {
    return heardAt;
  }

  Transfers transfers() {
    return transfers;
  }

  boolean isTransferring() {
    return loop.polledAt() < transfers.underWayUntil();
  }

  /** Returns until when its handshake waited for its turn in this process, or for the network. */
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
    return isOpen() || loop.polledAt() >= setbacks.reconnectAt();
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

  /** Whether the last attempts to connect ended over a certificate or the token. */
  boolean isRejected() {
    return setbacks.isRejected() && !isOpen();
  }

  /** Returns how many attempts in a row have ended so. */
  int rejections() {
    return setbacks.rejections();
  }

  /** Whether it has been rejected with a token that was fetched after that exchange had begun. */
  boolean wasRejectedDuring(Exchange exchange) {
    return rejections() > 0 && exchangeAtRejectedOpening >= exchange.number();
  }

  /** Whether the last rejection was the node's word on the token, and not a failure of TLS. */
  boolean isTokenRefused() {
    return isTokenRefused;
  }

  /** Whether the last rejection said so. */
  boolean isTokenRevoked() {
    return isTokenRevoked;
  }

  long rejectedSince() {
    return setbacks.rejectedSince();
  }

  void forgetRejections() {
    setbacks.forgetRejections();
  }

  /** Returns when it last failed, or the least of all times if the node has answered since. */
  long failedAt() {
    return setbacks.failedAt();
  }

  /** Whether nothing is to be hoped of the node for now. */
  boolean isFailing() {
    return isOpen() ? isSilent() : hasFailed();
  }

  /** Whether it has failed since the node last answered, or is silent now. */
  boolean isInDoubt() {
    return hasFailed() || isSilent();
  }

  /** Whether it has failed so recently that the node may well be down, or still starting. */
  boolean hasFailedLately() {
    return hasFailed() && loop.polledAt() - setbacks.reconnectAt() < RECOVERY_MILLIS;
  }

  private boolean hasFailed() {
    return setbacks.lastCause() != null;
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
    openedAt = loop.polledAt();
    exchangeAtOpening = listener.lastExchangeNumber();
    opensAt = EventLoop.NEVER;
    presentCredentials(opened);
    ping();
    return opened;
  }

  /** The token comes from the application's code, which may throw anything. */
  private void presentCredentials(Connection opened) {
    try {
      presented = credentials.presentOn(opened);
    } catch (Throwable e) {
      opened.close();
      // The caller is in the middle of sending, and must not see the link close under it.
      loop.schedule(
          loop.polledAt(),
          () -> {
            if (uses(opened)) {
              reject("the token supplier failed: " + e);
            }
          });
    }
  }

  /**
   * Like {@link #want}, for a link that the client can do without. A failover sends thousands of
   * devices after a new sequencer at the same moment, and their TLS handshakes would slow it just
   * when it has most to do. So each picks a later moment.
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
    transfers.onSent(frame, open.lastSent(), EventLoop.now());
    if (Requests.waitMillis(frame.request()) == 0) {
      expectAnswer();
    } else {
      ping(); // A claim may wait, so this stands in for the node's word that it has got it.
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

  void pingUnlessWithin(long millis) {
    if (!pinging && loop.polledAt() - pingedAt >= millis) {
      ping();
    }
  }

  /** Has this node send word if the other seems silent, which a ping shows only much later. */
  void askForWordOf(Link other) {
    int node = other.nodeNumber;
    if (connection != null && node != 0 && node != nodeNumber && watched.put(node, other) == null) {
      Request question = listener.mapQuestion();
      DescribeCluster.Builder watch =
          question.getDescribeCluster().toBuilder().setWatchedNode(node);
      connection.send(
          new Frame(question.toBuilder().setDescribeCluster(watch).build()).withId(WATCH_ID));
    }
  }

  /** Pings the node if it has been quiet for that long, and returns when to look at it again. */
  long watch(long quietMillis) {
    wantedAt = loop.polledAt();
    pingIfQuiet(quietMillis);
    pingUnlessWithin(Math.max(quietMillis, PROOF_MILLIS));
    return owedSince == EventLoop.NEVER ? heardAt + quietMillis : silentAt();
  }

  /** Has the {@link #tidy} of this pass, and no later one, take it for wanted. */
  void keepThroughTidy() {
    wantedAt = Math.max(wantedAt, loop.polledAt() - UNWANTED_AFTER_MILLIS + 1);
  }

  /** Closes a connection that is dead or no longer wanted, and keeps any other alive. */
  void tidy() {
    if (connection == null || connection.isInLine()) {
      return;
    }
    if (owedMillis() >= DEAD_AFTER_MILLIS) {
      connection.shunAddress();
      onLost("silent");
    } else if (loop.polledAt() - wantedAt >= UNWANTED_AFTER_MILLIS) {
      close();
    } else {
      // On a busy connection too, since nothing else brings news of the map.
      pingUnlessWithin(KEEP_ALIVE_MILLIS);
    }
  }

  /**
   * Hangs up, so that the next connection may reach another node: at the name's next address, or
   * behind a balancer. Returns false if it is too soon for that.
   */
  boolean redial() {
    long ageMillis = loop.polledAt() - openedAt;
    if (connection == null || isTransferring() || ageMillis < redialPause()) {
      return false;
    }
    redials = ageMillis < REDIALS_LAPSE_MILLIS ? redials + 1 : 0;
    connection.shunAddress();
    close();
    return true;
  }

  /** Leaves an address that takes connections and says nothing, if the name has another. */
  void leaveSilentAddress() {
    if (connection != null && connection.addressCount() > 1) {
      redialIfUnheard();
    }
  }

  void redialIfUnheard() {
    if (isConnected() && isUnheardFor(redialPause())) {
      redial();
    }
  }

  private long redialPause() {
    return REDIAL_MILLIS << Math.min(redials, MAX_REDIAL_DOUBLINGS);
  }

  void close() {
    if (connection != null) {
      if (owedSince != EventLoop.NEVER || pinging || isTransferring()) {
        connection.reset();
      } else {
        connection.close();
      }
      connection = null;
      transfers = new Transfers();
      watched.clear();
      nodeNumber = 0;
      mapVersion = isGiven ? 0 : mapVersion; // A given address may lead to another node next time.
      greeted = false;
      leaving = false;
      pinging = false;
      owedSince = EventLoop.NEVER;
      listener.onLinkLost();
    }
  }

  /** Says what is wrong with the node, if anything is known to be. */
  @Nullable String problem() {
    return isSilent() ? address + ": silent" : lastFailure();
  }

  /** Says how it has failed since the node last answered, if it has. */
  @Nullable String lastFailure() {
    String cause = setbacks.lastCause();
    return cause == null ? null : address + ": " + cause;
  }

  @Override
  public void onConnected() {
    hasFailedUnanswered = false;
    listener.onReached(this);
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
  public void onRoom() {
    transfers.onRoom(loop.polledAt());
  }

  @Override
  public void onPartOfFrame(int frameBytes) {
    transfers.onPartOfFrame(frameBytes, loop.polledAt());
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
    if (reply.getDoubted() != 0) {
      onWordOf(reply.getDoubted());
      return;
    }
    if (reply.hasCluster()) {
      nodeNumber = reply.getCluster().getNode();
      mapVersion = reply.getCluster().getVersion();
    }
    if (!greeted) {
      greeted = true;
      greetingMillis = loop.polledAt() - openedAt;
      wasReached = true;
      isForeign = false;
      setbacks.onAnswer();
      listener.onAccepted();
    }
    boolean isPong = pinging && reply.getId() == PING_ID && reply.hasCluster();
    transfers.onReply(reply.getId(), isPong ? pingNumber : 0, loop.polledAt());
    pinging &= reply.getId() != PING_ID;
    listener.onReply(this, reply);
  }

  @Override
  public void onLost(String cause) {
    hasFailedUnanswered = connection != null && connection.isUnanswered();
    if (connection != null && connection.isRefused()) {
      refusedAt = loop.polledAt();
    }
    setbacks.onFailure(cause);
    close();
  }

  @Override
  public void onTlsRefused(String cause) {
    wasReached = true;
    reject(
        "TLS failed ("
            + cause
            + "). Check that the cluster is secure, that its authority is trusted and that the host's name is right.");
  }

  /**
   * A token that has expired since it was accepted may have a successor, which the next try uses.
   */
  private void onUnauthenticated(Reply refusal) {
    if (connection != null) {
      // A node refuses a token or a ping as it reads it, and then reads no more. Any other request
      // may be refused long after the node has taken those behind it.
      if (!greeted) {
        connection.markRefusedFrom(1);
      } else if (pinging && refusal.getId() == PING_ID) {
        connection.markRefusedFrom(pingNumber);
      }
      listener.onUnauthenticated(refusal);
      isForeign = !greeted && !credentials.answerForRefusals();
      String message = refusal.getFailure().getMessage();
      String cause = presented == null ? message : presented.explain(message);
      if (greeted || isForeign || (presented != null && presented.mayHaveSuccessor())) {
        onLost(cause);
      } else {
        wasReached = true;
        reject(cause);
        isTokenRefused = true;
        isTokenRevoked = refusal.getFailure().getCause() == FailureCause.TOKEN_REVOKED;
      }
    }
  }

  /** The other node counts as silent until it is heard. */
  private void onWordOf(int node) {
    Link doubted = watched.remove(node);
    if (doubted != null && doubted.nodeNumber == node) {
      doubted.ping();
      doubted.owedSince = Math.min(doubted.owedSince, loop.polledAt() - hedgeDelay.millis());
      listener.onDoubt();
    }
  }

  private void reject(String cause) {
    if (connection != null) {
      exchangeAtRejectedOpening = exchangeAtOpening;
      isTokenRefused = false;
      isTokenRevoked = false;
      setbacks.onRejection(cause, connection);
      connection.shunAddress();
      close();
    }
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
    return Math.max(Math.max(owedSince, heldUpUntil()), transfers.underWayUntil());
  }

  private int handshakeAllowance() {
    return credentials.trust == null ? HANDSHAKE_ALLOWANCE : TLS_HANDSHAKE_ALLOWANCE;
  }
}
