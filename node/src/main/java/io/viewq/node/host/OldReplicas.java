package io.viewq.node.host;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.viewq.api.backend.OldReplica;
import io.viewq.group.copy.Fenced;
import io.viewq.group.log.Mark;
import io.viewq.service.Dispatcher;
import io.viewq.state.GapPage;
import io.viewq.state.UnfinishedPage;
import io.viewq.state.zones.SurrenderedTask;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Reads the replicas that a promotion has fenced, for {@code viewq standby gap}, and those that an
 * undoing is about to fence.
 */
public final class OldReplicas {
  private final HostContext node;
  private final RunningReplicas running;

  OldReplicas(HostContext node, RunningReplicas running) {
    this.node = node;
    this.running = running;
  }

  /**
   * Returns nothing if this node has none of that group. It fails with a message for the operator
   * if that cannot be read yet. For any thread.
   */
  public CompletableFuture<Optional<OldReplica>> read(int group, OldReplica.Question question) {
    return completedFuture(group)
        .thenComposeAsync(
            _ ->
                question.isForServing()
                    ? readServing(group, question)
                    : readFenced(group, question),
            node.threads().ordering());
  }

  private CompletableFuture<Optional<OldReplica>> readServing(
      int group, OldReplica.Question question) {
    HostedGroup hosted = running.group(group);
    if (hosted == null || !hosted.replica().peek().status().serving()) {
      return completedFuture(Optional.empty());
    }
    long position = hosted.replica().peek().delivered().position();
    Mark end = Mark.of(hosted.replica().peek().delivered());
    return HostedState.of(hosted)
        .ask(dispatcher -> answer(question, dispatcher))
        .thenApply(page -> Optional.of(new OldReplica(/* fence= */ 0, end, position, page)));
  }

  private CompletableFuture<Optional<OldReplica>> readFenced(
      int group, OldReplica.Question question) {
    HostedCopy hosted = running.copies().copy(group);
    if (hosted == null ? !running.isReserved(group) : !hosted.copy().isFenced()) {
      return completedFuture(Optional.empty());
    } else if (hosted != null && hosted.hasFailed()) {
      throw new IllegalStateException("Its replica cannot apply its log.");
    } else if (hosted == null
        || hosted.copy().fenced().isEmpty()
        || !hosted.copy().hasAppliedAll()) {
      throw new IllegalStateException("Its replica has yet to stop.");
    }
    Fenced fenced = hosted.copy().fenced().get();
    Mark end = hosted.copy().end();
    return hosted
        .ask(dispatcher -> answer(question, dispatcher))
        .thenApply(
            page ->
                Optional.of(new OldReplica(fenced.version(), end, fenced.surePosition(), page)));
  }

  private static CompletableFuture<OldReplica.Page> answer(
      OldReplica.Question question, Dispatcher dispatcher) {
    Optional<OldReplica.Page> page =
        switch (question) {
          case OldReplica.Events events ->
              Optional.of(describe(dispatcher.gap(events.afterPosition(), events.from())));
          case OldReplica.UnfinishedTasks(String from) ->
              dispatcher.unfinished(from).map(OldReplicas::describe);
          case OldReplica.Capacities _ ->
              Optional.of(new OldReplica.CapacityPage(dispatcher.capacities()));
          case OldReplica.Queues(String from) ->
              dispatcher.queues(from).map(it -> new OldReplica.QueuePage(it.queues(), it.next()));
        };
    return page.map(CompletableFuture::completedFuture)
        .orElseGet(() -> failedFuture(new IllegalArgumentException("No page begins there.")));
  }

  private static OldReplica.Page describe(GapPage page) {
    return new OldReplica.EventPage(
        page.changes().stream()
            .map(
                it ->
                    new OldReplica.Change(
                        it.event(),
                        it.task(),
                        it.isHeld(),
                        it.unfinished().map(OldReplicas::describe)))
            .toList(),
        page.next(),
        page.isWhole(),
        page.splits());
  }

  private static OldReplica.Page describe(UnfinishedPage page) {
    return new OldReplica.TaskPage(
        page.tasks().stream().map(OldReplicas::describe).toList(), page.next());
  }

  private static OldReplica.Unfinished describe(SurrenderedTask task) {
    return new OldReplica.Unfinished(
        task.info().toBuilder().clearPayload().setZone(task.zone()).build(),
        new String(ImportLines.of(task), UTF_8));
  }
}
