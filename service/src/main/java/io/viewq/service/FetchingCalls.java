package io.viewq.service;

import io.viewq.protocol.wire.Request;
import io.viewq.state.StateMachine;
import io.viewq.state.validation.ValidRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Calls that wait for a {@link Fetch} before they are sent or answered, while other sessions' go
 * ahead. The next call of the same session ends the wait, so a session's order never changes.
 */
final class FetchingCalls {
  private static final int MOST_CALLS = 64;

  /** The ids of a larger enqueue would be looked up too many times over. */
  private static final int MOST_NEW_TASKS = 16;

  private record Waiting(Call call, String session, Fetch fetch, Consumer<Call> next) {
    void goOn() {
      next.accept(call);
    }
  }

  // Not a lambda: under the node's compiler flags, making one is a call into the JVM.
  private record NewIds(StateMachine state, Call call) implements Runnable {
    @Override
    public void run() {
      call.setNovelty(state.checkNovelty(call.request()));
    }
  }

  private final StateMachine state;
  private final Runnable wake;
  private final List<Waiting> waiting = new ArrayList<>();

  FetchingCalls(StateMachine state, Runnable wake) {
    this.state = state;
    this.wake = wake;
  }

  /** Passes the call on once its rows are in memory, which is mostly at once. */
  void add(Call call, Consumer<Call> next) {
    String session = call.session();
    for (int i = 0; i < waiting.size() && !session.isEmpty(); i++) {
      if (waiting.get(i).session().equals(session)) {
        waiting.remove(i).goOn();
        break;
      }
    }
    Runnable lookUps = waiting.size() < MOST_CALLS ? lookUpsOf(call) : null;
    Fetch fetch = lookUps == null ? null : new Fetch(state, lookUps, wake);
    if (fetch == null || fetch.advance()) {
      next.accept(call);
    } else {
      waiting.add(new Waiting(call, session, fetch, next));
    }
  }

  /** Returns the {@linkplain FlightLimit#weightOf weight} of the bulky calls, or of the others. */
  long weight(boolean ofBulky) {
    long weight = 0;
    for (int i = 0; i < waiting.size(); i++) {
      Call call = waiting.get(i).call();
      weight += call.isBulky() == ofBulky && !call.isRead() ? FlightLimit.weightOf(call) : 0;
    }
    return weight;
  }

  void passOnFetched() {
    for (int i = 0; i < waiting.size(); i++) {
      if (waiting.get(i).fetch().advance()) {
        waiting.remove(i--).goOn();
      }
    }
  }

  void removeIf(Predicate<Call> matches, Consumer<Call> removed) {
    for (int i = 0; i < waiting.size(); i++) {
      if (matches.test(waiting.get(i).call())) {
        removed.accept(waiting.remove(i--).call());
      }
    }
  }

  private @Nullable Runnable lookUpsOf(Call call) {
    ValidRequest request = call.request();
    if (call.isEnqueue()) {
      return request.taskCount() <= MOST_NEW_TASKS ? new NewIds(state, call) : null;
    }
    String task =
        request.kind() == Request.KindCase.GET_TASK
            ? request.request().getGetTask().getTask()
            : request.namedTask();
    return task.isEmpty() ? null : () -> state.lookFor(call.zone(), task);
  }
}
