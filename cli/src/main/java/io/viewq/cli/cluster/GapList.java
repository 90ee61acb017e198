package io.viewq.cli.cluster;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonRawValue;
import io.viewq.admin.CommandException;
import io.viewq.admin.ExitCode;
import io.viewq.admin.nodes.OldGroup;
import io.viewq.admin.text.Json;
import io.viewq.admin.text.Terminal;
import io.viewq.api.http.GapPages;
import io.viewq.cli.cluster.GapConflicts.Conflict;
import io.viewq.cli.text.Output;
import io.viewq.cli.zone.EventText;
import io.viewq.client.ViewqClient;
import io.viewq.client.ViewqException;
import io.viewq.cluster.topology.Fence;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.Event;
import io.viewq.protocol.wire.LockInfo;
import io.viewq.protocol.wire.QueueInfo;
import io.viewq.protocol.wire.TaskInfo;
import io.viewq.state.tasks.NamedSettings;
import io.viewq.state.tasks.TaskIds;
import io.viewq.state.zones.SurrenderedCapacity;
import java.io.IOException;
import java.time.Duration;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/**
 * Prints what the old side did beside each task's present state, and counts and exports what needs
 * a person.
 */
final class GapList implements OldGroup.Reader {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);
  private static final int DEFAULT_CAPACITY = 1;

  /**
   * What {@code --json} prints of an event, or of a task that has a conflict and perhaps no events.
   *
   * @param there see {@link GapConflicts#differencesFrom}
   */
  @JsonInclude(JsonInclude.Include.NON_EMPTY)
  private record Line(
      @JsonRawValue @Nullable String event,
      String zone,
      String task,
      boolean maybe,
      String now,
      String conflict,
      Map<String, Object> there) {}

  private record QueueLine(String zone, String queue, String conflict, Map<String, Object> there) {}

  private record LockLine(String zone, String lock, String conflict, Map<String, Object> there) {}

  private final ViewqClient client;
  private final EndedTasks ended = new EndedTasks();
  private final Output output;
  private final Optional<GapExport> export;
  private final boolean mayHaveForgotten;
  private final Map<Conflict, Long> conflicts = new EnumMap<>(Conflict.class);

  /** The present tasks that one page is about, by zone and id. */
  private final Map<List<String>, CompletableFuture<TaskInfo>> asked = new HashMap<>();

  /** A reply's enqueue comes straight after the event that it reports. */
  private Event previous = Event.getDefaultInstance();

  private long events;
  private long unsure;

  /** {@code mayHaveForgotten} is false if the new side has given out no task yet. */
  GapList(ViewqClient client, Output output, Optional<GapExport> export, boolean mayHaveForgotten) {
    this.client = client;
    this.output = output;
    this.export = export;
    this.mayHaveForgotten = mayHaveForgotten;
  }

  long events() {
    return events;
  }

  long unsure() {
    return unsure;
  }

  boolean isEmpty() {
    return events == 0 && conflicts.isEmpty();
  }

  long count(Conflict conflict) {
    return conflicts.getOrDefault(conflict, 0L);
  }

  @Override
  public void take(List<OldGroup.Change> page, boolean areTasksToFollow) throws IOException {
    asked.clear();
    page.forEach(it -> askAhead(it.event().getZone(), it.event().getTask(), it.line()));
    for (OldGroup.Change change : page) {
      Event event = change.event();
      GapConflicts sides = sidesOf(event.getZone(), event.getTask());
      Optional<Conflict> conflict =
          sides
              .causedBy(change)
              .filter(_ -> !areTasksToFollow || GapConflicts.endsTask(event))
              .filter(
                  it ->
                      it != Conflict.MISSING
                          || !isRepliedAgain(
                              event.getZone(), event.getTask(), change.line(), event.getAtMs()));
      if (areTasksToFollow && GapConflicts.endsTask(event)) {
        ended.leaveOut(event.getZone(), event.getTask());
      }
      events++;
      unsure += change.isSure() ? 0 : 1;
      conflict.ifPresent(this::note);
      if (export.isPresent() && conflict.equals(Optional.of(Conflict.MISSING))) {
        export
            .get()
            .add(
                change.task().map(GapList::fileOf).or(change::unfinishedAs).orElseThrow(),
                change.line());
      } else if (export.isPresent() && conflict.equals(Optional.of(Conflict.FINISHED))) {
        export.get().addFinished(event);
      }
      Line line =
          lineOf(
              event,
              event.getZone(),
              event.getTask(),
              !change.isSure(),
              sides,
              conflict,
              change.task());
      print(line, EventText.lineOf(event));
      listIfRepliedTwice(change);
      previous = event;
    }
  }

  private void listIfRepliedTwice(OldGroup.Change change) {
    Event reply = change.event();
    if (reply.getKind() != Event.Kind.ENQUEUED
        || !TaskIds.isOfReply(reply.getTask())
        || previous.getPosition() != reply.getPosition()) {
      return;
    }
    GapConflicts sides = sidesOf(previous.getZone(), previous.getTask());
    if (sides.repeatsTaken(previous, change)) {
      note(Conflict.REPLIED);
      print(
          new Line(
              null,
              previous.getZone(),
              previous.getTask(),
              !change.isSure(),
              Terminal.word(sides.here().orElseThrow().getState()),
              Terminal.word(Conflict.REPLIED),
              Map.of("reply_to", reply.getQueue())),
          Terminal.escape(
              String.join("  ", previous.getZone(), previous.getQueue(), previous.getTask())));
    }
  }

  @Override
  public void takeCapacities(List<SurrenderedCapacity> there, List<SurrenderedCapacity> here) {
    Map<List<String>, Integer> inDoubt = new LinkedHashMap<>();
    here.forEach(it -> inDoubt.put(List.of(it.zone(), it.lock()), DEFAULT_CAPACITY));
    there.forEach(it -> inDoubt.put(List.of(it.zone(), it.lock()), it.capacity()));
    here.forEach(it -> inDoubt.remove(List.of(it.zone(), it.lock()), it.capacity()));
    // A follower's list may be behind, and a zone may have left the site.
    inDoubt.forEach((lock, capacity) -> listIfOther(lock.getFirst(), lock.getLast(), capacity));
  }

  private void listIfOther(String zone, String lock, int capacityThere) {
    LockInfo present =
        await(client.zone(zone).lockInfo(lock).deadline(TIMEOUT).start()).orElseThrow();
    if (present.getCapacity() != capacityThere) {
      Map<String, Object> there = Map.of("capacity", capacityThere);
      note(Conflict.SETTINGS);
      output.printPart(
          () -> new LockLine(zone, lock, Terminal.word(Conflict.SETTINGS), there),
          out ->
              out.println(
                  Terminal.escape(zone + "  lock=" + lock)
                      + "  conflict=settings"
                      + describe(there)));
    }
  }

  @Override
  public void takeTasks(List<OldGroup.Unfinished> page, Fence.Group old) throws IOException {
    asked.clear();
    page.forEach(it -> askAhead(it.task().getZone(), it.task().getId(), it.line()));
    for (OldGroup.Unfinished unfinished : page) {
      TaskInfo task = unfinished.task();
      ended.leaveOut(task.getZone(), task.getId());
      GapConflicts sides = sidesOf(task.getZone(), task.getId());
      if (sides.here().isEmpty()
          && isRepliedAgain(
              task.getZone(), task.getId(), unfinished.line(), task.getEnqueuedAtMs())) {
        continue;
      }
      // The standby had such a task, as far as the clocks tell, so it was probably done here.
      boolean isDoubtful =
          mayHaveForgotten
              && sides.here().isEmpty()
              && task.getEnqueuedAtMs() < old.completeAtMillis();
      for (Conflict conflict : sides.with(task)) {
        note(conflict);
        if (export.isPresent() && conflict == Conflict.MISSING) {
          export.get().add(isDoubtful ? GapExport.DOUBTFUL : fileOf(task), unfinished.line());
        }
        print(
            lineOf(
                null,
                task.getZone(),
                task.getId(),
                isDoubtful,
                sides,
                Optional.of(conflict),
                Optional.of(task)),
            Terminal.escape(
                String.join(
                    "  ",
                    task.getZone(),
                    task.getQueue(),
                    task.getId(),
                    "was=" + Terminal.word(task.getState()))));
      }
    }
  }

  @Override
  public void takeQueues(List<QueueInfo> page) {
    List<CompletableFuture<QueueInfo>> present =
        page.stream()
            .map(it -> client.zone(it.getZone()).queue(it.getQueue()).deadline(TIMEOUT).start())
            .toList();
    for (int i = 0; i < page.size(); i++) {
      QueueInfo queue = page.get(i);
      Map<String, Object> there =
          NamedSettings.differing(
              queue.getSettings(), await(present.get(i)).orElseThrow().getSettings());
      if (!there.isEmpty()) {
        note(Conflict.SETTINGS);
        output.printPart(
            () ->
                new QueueLine(
                    queue.getZone(), queue.getQueue(), Terminal.word(Conflict.SETTINGS), there),
            out ->
                out.println(
                    Terminal.escape(queue.getZone() + "  " + queue.getQueue())
                        + "  conflict=settings"
                        + describe(there)));
      }
    }
  }

  /** Call it last, for each present queue whose old group's tasks have been taken. */
  void listEnded(QueueInfo queue, Fence.Group old) {
    ended.forEachIn(
        client.zone(queue.getZone()),
        queue.getQueue(),
        old.completeAtMillis(),
        task -> {
          note(Conflict.ENDED);
          GapConflicts sides = new GapConflicts(Optional.of(task));
          print(
              lineOf(
                  null,
                  queue.getZone(),
                  task.getId(),
                  /* isUnsure= */ true,
                  sides,
                  Optional.of(Conflict.ENDED),
                  Optional.empty()),
              Terminal.escape(String.join("  ", queue.getZone(), queue.getQueue(), task.getId())));
        });
  }

  private static String describe(Map<String, Object> there) {
    return there.isEmpty()
        ? ""
        : "  there=" + Terminal.escapeInJson(Json.MAPPER.writeValueAsString(there));
  }

  private void note(Conflict conflict) {
    conflicts.merge(conflict, 1L, Long::sum);
  }

  private static String fileOf(TaskInfo there) {
    return there.getCancelRequested() ? GapExport.RECALLED : Terminal.word(there.getState());
  }

  private static Line lineOf(
      @Nullable Event event,
      String zone,
      String task,
      boolean isUnsure,
      GapConflicts sides,
      Optional<Conflict> conflict,
      Optional<TaskInfo> there) {
    return new Line(
        event == null ? null : GapPages.jsonOf(event),
        zone,
        task,
        isUnsure,
        sides.here().map(it -> Terminal.word(it.getState())).orElse("unknown"),
        conflict.map(Terminal::word).orElse(""),
        there
            .filter(_ -> conflict.equals(Optional.of(Conflict.CHANGED)))
            .map(sides::differencesFrom)
            .orElse(Map.of()));
  }

  private void print(Line line, String subject) {
    output.printPart(
        () -> line,
        out ->
            out.println(
                "%s  now=%s%s%s%s"
                    .formatted(
                        subject,
                        line.now(),
                        line.conflict().isEmpty() ? "" : "  conflict=" + line.conflict(),
                        describe(line.there()),
                        line.maybe() ? "  maybe" : "")));
  }

  /** Whether it is a reply whose producer will hear from the task here, and must not twice. */
  private boolean isRepliedAgain(String zone, String id, String line, long repliedAtMillis) {
    return answeredBy(id, line)
        .filter(task -> sidesOf(zone, task).repliesAgain(repliedAtMillis))
        .isPresent();
  }

  /** Returns the id of the task whose outcome this one tells, if it is a reply. */
  private static Optional<String> answeredBy(String id, String line) {
    return TaskIds.isOfReply(id) && !line.isEmpty()
        ? Json.MAPPER.readTree(line).at("/payload/task").stringValueOpt()
        : Optional.empty();
  }

  private void askAhead(String zone, String id, String line) {
    var _ = ask(zone, id);
    var _ = answeredBy(id, line).map(it -> ask(zone, it));
  }

  private CompletableFuture<TaskInfo> ask(String zone, String id) {
    return asked.computeIfAbsent(
        List.of(zone, id), _ -> client.zone(zone).task(id).deadline(TIMEOUT).start());
  }

  private GapConflicts sidesOf(String zone, String id) {
    return new GapConflicts(await(ask(zone, id)));
  }

  private static <T> Optional<T> await(CompletableFuture<T> present) {
    try {
      return Optional.of(present.join());
    } catch (CompletionException e) {
      if (e.getCause() instanceof ViewqException it && it.code() == ErrorCode.TASK_NOT_FOUND) {
        return Optional.empty();
      }
      throw new CommandException(
          ExitCode.UNAVAILABLE,
          "the list is cut short, since the present state could not be read: "
              + requireNonNullElse(e.getCause(), e).getMessage());
    }
  }
}
