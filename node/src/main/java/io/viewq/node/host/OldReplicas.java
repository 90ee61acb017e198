package io.viewq.node.host;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.viewq.api.backend.OldReplica;
import io.viewq.group.copy.Fenced;
import io.viewq.group.log.Mark;
import io.viewq.state.GapPage;
import io.viewq.state.zones.SurrenderedTask;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Reads the replicas that a promotion has fenced, for {@code viewq standby gap}. */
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
  public CompletableFuture<Optional<OldReplica>> read(int group, long afterPosition, long from) {
    return completedFuture(group)
        .thenComposeAsync(_ -> readNow(group, afterPosition, from), node.threads().ordering());
  }

  private CompletableFuture<Optional<OldReplica>> readNow(
      int group, long afterPosition, long from) {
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
        .ask(dispatcher -> completedFuture(dispatcher.gap(afterPosition, from)))
        .thenApply(page -> Optional.of(describe(fenced, end, page)));
  }

  private static OldReplica describe(Fenced fenced, Mark end, GapPage page) {
    return new OldReplica(
        fenced.version(),
        end,
        fenced.surePosition(),
        page.changes().stream()
            .map(
                it ->
                    new OldReplica.Change(
                        it.event(), it.isHeld(), it.unfinished().map(OldReplicas::describe)))
            .toList(),
        page.next(),
        page.isWhole());
  }

  private static OldReplica.Unfinished describe(SurrenderedTask task) {
    return new OldReplica.Unfinished(
        task.info().getState().name().toLowerCase(Locale.ROOT),
        new String(ImportLines.of(task), UTF_8));
  }
}
