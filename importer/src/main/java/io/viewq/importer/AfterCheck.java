package io.viewq.importer;

import io.viewq.importer.AwaitedIds.Standing;
import io.viewq.protocol.wire.OnCancelled;
import io.viewq.protocol.wire.TaskInfo;
import io.viewq.protocol.wire.TaskState;
import java.io.IOException;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Checks the ids in the rows' {@code after}. The cluster would refuse an unknown one only when half
 * of the file is in, and it reports a row as added even if it cancels that at once.
 */
public final class AfterCheck {
  /** Bounds the search for their lines, if much of the file is in the wrong order. */
  private static final int MOST_MISPLACED = 100_000;

  private final Spool spool;
  private final MadeUpIds ids;
  private final AwaitedIds awaited;

  /** Of the rows that wait or are waited for, those that would add no task. */
  private final BitSet takenLines = new BitSet();

  public AfterCheck(Spool spool, MadeUpIds ids) throws IOException, InterruptedException {
    this.spool = spool;
    this.ids = ids;
    this.awaited = new AwaitedIds(spool);
  }

  /** Reports the rows that come before a row for which they wait. */
  public void checkOrder(BadRows bad) throws IOException, InterruptedException {
    if (!spool.hasSteps()) {
      return;
    }
    Map<List<String>, Long> misplaced = new HashMap<>();
    spool.forEachRow((to, row) -> follow(to.zone(), row, misplaced));
    if (misplaced.isEmpty()) {
      return;
    }
    spool.forEachRow(
        (to, row) -> {
          for (String id : row.task().getAfterList()) {
            Long line = misplaced.remove(List.of(to.zone(), id));
            if (line != null) {
              bad.add(
                  row.line(),
                  "`after` names '%s', which is on line %d. Put each row below those that it waits for."
                      .formatted(id, line));
            }
          }
        });
  }

  /** See {@link RepeatedSteps}. It must come before {@link #checkOutside}. */
  public void checkRepeats(TaskReader reader, boolean reopensCancelled, BadRows bad)
      throws IOException, InterruptedException {
    if (!spool.hasSteps()) {
      return;
    }
    RepeatedSteps steps = new RepeatedSteps(reader, this::isAwaitedRow, reopensCancelled, bad);
    spool.forEachRow(
        (to, row) -> {
          if (row.task().getAfterCount() > 0 || isAwaitedRow(to.zone(), row.task().getId())) {
            reader.read(
                to.zone(),
                ids.named(to, row).getId(),
                own ->
                    own.filter(it -> !reopensCancelled || it.getState() != TaskState.CANCELLED)
                        .ifPresent(
                            task -> {
                              takenLines.set(Math.toIntExact(row.line()));
                              steps.check(to.zone(), row, task);
                            }));
          }
        });
    reader.finish();
  }

  private boolean isAwaitedRow(String zone, String id) {
    return awaited.of(zone, id) == Standing.EXPECTED;
  }

  /**
   * Whether the row's id is taken, and other rows wait for it. The cluster would have them wait for
   * whichever task has that id, so they must not be sent until it has said that this is the row's.
   */
  boolean mayBeOtherWork(String zone, Batch.Row row) {
    return isTaken(row) && awaited.of(zone, row.task().getId()) != Standing.UNMET;
  }

  /** Takes the id of a row that will not be added, for the sake of other work. */
  void noteLeftOut(String zone, String id) {
    awaited.set(zone, id, Standing.LEFT_OUT);
  }

  /** Returns an id that {@link #noteLeftOut} has heard of, if the row is new and waits for one. */
  Optional<String> leftOutStepOf(String zone, Batch.Row row) {
    return isTaken(row)
        ? Optional.empty()
        : row.task().getAfterList().stream()
            .filter(id -> awaited.of(zone, id) == Standing.LEFT_OUT)
            .findFirst();
  }

  private boolean isTaken(Batch.Row row) {
    return takenLines.get(Math.toIntExact(row.line()));
  }

  /**
   * Reports the rows that wait for a task which neither the file nor the cluster has. A row that is
   * in already may outlive the task that it waited for.
   */
  public void checkOutside(TaskReader reader, boolean reopensCancelled, BadRows bad)
      throws IOException, InterruptedException {
    Predecessors predecessors =
        new Predecessors(
            reader, (zone, id, obstacle) -> noteStalled(zone, id, obstacle.getState()));
    forEachWait(Standing.OUTSIDE, (to, _, id) -> lookUp(reader, predecessors, to.zone(), id));
    reader.finish();
    forEachWait(
        Standing.UNKNOWN,
        (to, row, id) ->
            reader.read(
                to.zone(),
                ids.named(to, row).getId(),
                own -> {
                  if (own.isEmpty()
                      || (reopensCancelled && own.get().getState() == TaskState.CANCELLED)) {
                    bad.add(
                        row.line(),
                        "`after` names '%s', which neither the file nor the zone has. Correct it, remove it if that task was completed long ago, or if it is several ids, write them as [\"a\", \"b\"]."
                            .formatted(id));
                  }
                }));
    reader.finish();
  }

  /** Takes a row's task that is dead, cancelled or about to be. */
  void noteStalled(String zone, String id, TaskState state) {
    awaited.set(zone, id, state == TaskState.DEAD ? Standing.STALLED : Standing.CALLED_OFF);
  }

  /** Once all rows are in, counts those that a stalled task has blocked or cancelled. */
  public void findStalled(TaskReader reader, Tally tally) throws IOException, InterruptedException {
    new AddedSteps(reader, tally, this::noteStalled).countStalled(spool, ids);
    if (awaited.hasAny(Standing.STALLED) || awaited.hasAny(Standing.CALLED_OFF)) {
      spool.forEachRow(
          (to, row) ->
              row.task().getAfterList().stream()
                  .filter(id -> stops(awaited.of(to.zone(), id), row.task().getOnCancelled()))
                  .findFirst()
                  .ifPresent(cause -> countIfStalled(reader, to, row, cause, tally)));
      reader.finish();
    }
  }

  private static boolean stops(Standing step, OnCancelled onCancelled) {
    return step == Standing.STALLED
        || (step == Standing.CALLED_OFF && onCancelled == OnCancelled.CANCEL);
  }

  private void countIfStalled(
      TaskReader reader, Destination to, Batch.Row row, String cause, Tally tally) {
    String id = ids.named(to, row).getId();
    awaited.set(to.zone(), id, awaited.of(to.zone(), cause));
    reader.read(
        to.zone(),
        id,
        own ->
            own.filter(
                    it ->
                        it.getState() == TaskState.CANCELLED
                            || it.getWaitingForList().contains(cause))
                .ifPresent(it -> tally.addStalled(to.zone(), row.line(), it, cause)));
  }

  private void lookUp(TaskReader reader, Predecessors predecessors, String zone, String id) {
    awaited.set(zone, id, Standing.EXPECTED);
    reader.read(zone, id, found -> judge(predecessors, zone, id, found));
  }

  private void judge(Predecessors predecessors, String zone, String id, Optional<TaskInfo> found) {
    if (found.isEmpty()) {
      awaited.set(zone, id, Standing.UNKNOWN);
    } else {
      predecessors.follow(zone, found.get());
    }
  }

  private void follow(String zone, Batch.Row row, Map<List<String>, Long> misplaced) {
    for (String id : row.task().getAfterList()) {
      if (awaited.of(zone, id) == Standing.UNMET) {
        awaited.set(zone, id, Standing.OUTSIDE);
      }
    }
    String own = row.task().getId();
    if (awaited.of(zone, own) == Standing.OUTSIDE && misplaced.size() < MOST_MISPLACED) {
      misplaced.put(List.of(zone, own), row.line());
    }
    awaited.set(zone, own, Standing.EXPECTED);
  }

  private interface Wait {
    void visit(Destination to, Batch.Row row, String awaitedId);
  }

  private void forEachWait(Standing standing, Wait wait) throws IOException, InterruptedException {
    if (awaited.hasAny(standing)) {
      spool.forEachRow(
          (to, row) -> {
            for (String id : row.task().getAfterList()) {
              if (awaited.of(to.zone(), id) == standing) {
                wait.visit(to, row, id);
              }
            }
          });
    }
  }
}
