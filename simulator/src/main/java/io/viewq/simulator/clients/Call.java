package io.viewq.simulator.clients;

import static java.util.Objects.requireNonNull;

import io.viewq.group.NodeId;
import io.viewq.protocol.Requests;
import io.viewq.simulator.observe.Observation.Answered;
import io.viewq.simulator.observe.Operation;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One operation, pursued with retries, hedges and {@code resolve} until it is decided. */
public final class Call {
  /** Patience doubles with each copy, up to this, so that a slow group is not buried. */
  private static final int MOST_PATIENCE_MILLIS = 2_000;

  private static final double PROXY_RATE = 0.5;
  private static final int PROXY_MILLIS = 8_000;

  private final Clients clients;
  private final Operation operation;
  private final List<Connection> connections = new ArrayList<>();
  private final List<Consumer<Answered>> listeners = new ArrayList<>();
  private NodeId node;
  private int patienceMillis;
  private int copies;
  private boolean resolving;
  private boolean isGivenUp;
  private @Nullable Call predecessor;
  private @Nullable Answered decision;

  Call(Clients clients, Operation operation, NodeId node) {
    this.clients = clients;
    this.operation = operation;
    this.node = node;
    this.patienceMillis = clients.habits().patienceMillis();
  }

  public Operation operation() {
    return operation;
  }

  public boolean isDecided() {
    return decision != null;
  }

  /** Returns the answer that decided it. */
  public Answered decision() {
    return requireNonNull(decision, "the operation is undecided");
  }

  void whenDecided(Consumer<Answered> listener) {
    listeners.add(listener);
  }

  /** Names the call that this one's {@code after} waits for. */
  void follow(Call earlier) {
    predecessor = earlier;
  }

  /**
   * Drops the connections, as a rebooting device does, and from now on only asks what happened. An
   * opening is given up altogether, but a proxy may still deliver it, and show no hang-up.
   */
  void abandon() {
    connections.forEach(Connection::close);
    resolving = true;
    if (operation.request().hasOpenSession() && !isDecided()) {
      isGivenUp = true;
      clients.noteEnded();
      if (clients.dice.chance(PROXY_RATE)) {
        Runnable deliver = () -> clients.send(operation, anyNode(), false, _ -> {});
        clients.world.scheduler().afterMillis(clients.dice.spread(1, PROXY_MILLIS), deliver);
      }
    }
  }

  void send() {
    // Resolving out of turn would let this call's successor overtake its predecessor.
    boolean mayResolve =
        operation.request().hasWrite() && (predecessor == null || predecessor.isDecided());
    int copy = ++copies;
    connections.add(
        clients.send(operation, node, resolving && mayResolve, answer -> hear(copy, answer)));
    long waitMillis = patienceMillis;
    if (clients.dice.chance(0.8)) {
      waitMillis += Requests.waitMillis(operation.request());
    }
    patienceMillis = Math.min(2 * patienceMillis, MOST_PATIENCE_MILLIS);
    retryAfter(copy, waitMillis);
  }

  private void retryAfter(int copy, long millis) {
    clients.world.scheduler().afterMillis(millis, () -> retry(copy));
  }

  private void retry(int copy) {
    if (isDecided() || isGivenUp || copy != copies) {
      return;
    }
    Habits habits = clients.habits();
    // Plain clients leave old copies running too, in case every answer is slower than they are.
    if (habits.hedgeRate() > 0 && !clients.dice.chance(habits.hedgeRate())) {
      connections.getLast().close();
    }
    resolving |= clients.dice.chance(habits.resolveRate());
    node = anyNode();
    send();
  }

  private void hear(int copy, Answered answer) {
    if (isDecided()) {
      return;
    }
    if (!answer.isFinal()) {
      retryAfter(copy, clients.dice.between(patienceMillis / 8, patienceMillis / 2));
      return;
    }
    decision = answer;
    listeners.forEach(listener -> listener.accept(answer));
    if (operation.request().hasWrite() && clients.dice.chance(clients.habits().resendRate())) {
      resendLate();
    }
  }

  private NodeId anyNode() {
    return clients.anyNode(operation.request().getZone());
  }

  private void resendLate() {
    int latestMillis = Math.toIntExact(clients.cluster.setup().retryWindowMillis()) + 5_000;
    Runnable resend = () -> clients.send(operation, anyNode(), clients.dice.chance(0.2), _ -> {});
    clients.world.scheduler().afterMillis(clients.dice.between(0, latestMillis), resend);
  }
}
