package io.viewq.api.http;

import static io.viewq.state.validation.InvalidRequestException.invalid;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.viewq.api.backend.Backend;
import io.viewq.state.validation.InvalidRequestException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The long polls that end as soon as this node doubts another. A client whose claim waits at a node
 * that falls silent would otherwise learn of it only by its next ping. There is at most one for
 * each open connection. Any thread may call it.
 */
final class DoubtPolls {
  private record Watch(int node, CompletableFuture<Response> poll) {}

  private final Backend backend;
  private final Set<Watch> watches = ConcurrentHashMap.newKeySet();

  private DoubtPolls(Backend backend) {
    this.backend = backend;
  }

  static DoubtPolls start(Backend backend) {
    DoubtPolls polls = new DoubtPolls(backend);
    backend.onDoubt(polls::tell);
    return polls;
  }

  HttpRoute poll(Target target) throws InvalidRequestException {
    target.allowOnly(List.of("node", "wait_ms"));
    String name = target.query().getOrDefault("node", "");
    String wait = target.query().getOrDefault("wait_ms", "0");
    if (!name.matches("n[1-9][0-9]{0,8}")) {
      throw invalid("`node` must be a node's name, such as n2.");
    }
    if (!wait.matches("[0-9]{1,5}")
        || Integer.parseInt(wait) > HttpConnection.LONGEST_WAIT_MILLIS) {
      throw invalid(
          "`wait_ms` must be from 0 to %d.".formatted(HttpConnection.LONGEST_WAIT_MILLIS));
    }
    int node = Integer.parseInt(name.substring(1));
    CompletableFuture<Response> poll = new CompletableFuture<>();
    Watch watch = new Watch(node, poll);
    watches.add(watch); // First, so that a doubt is either seen below or told.
    var _ = poll.whenComplete((_, _) -> watches.remove(watch));
    if (backend.isDoubted(node)) {
      poll.complete(answer(/* isDoubted= */ true));
    }
    Response trusted = answer(/* isDoubted= */ false);
    return new HttpRoute.LongPoll(
        poll.completeOnTimeout(trusted, Integer.parseInt(wait), MILLISECONDS), trusted);
  }

  /** The caller has a takeover to carry out, so another thread goes through the polls. */
  private void tell(int doubted) {
    if (watches.isEmpty()) {
      return;
    }
    var _ = CompletableFuture.runAsync(() -> answerWatchersOf(doubted));
  }

  private void answerWatchersOf(int doubted) {
    for (Watch watch : watches) {
      if (watch.node() == doubted) {
        watch.poll().complete(answer(/* isDoubted= */ true));
      }
    }
  }

  private static Response answer(boolean isDoubted) {
    return Response.ok(json -> json.put("doubted", isDoubted));
  }
}
