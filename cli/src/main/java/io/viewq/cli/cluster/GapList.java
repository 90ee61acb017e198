package io.viewq.cli.cluster;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonRawValue;
import io.viewq.admin.CommandException;
import io.viewq.admin.ExitCode;
import io.viewq.admin.nodes.OldGroup;
import io.viewq.admin.text.Terminal;
import io.viewq.api.http.GapPages;
import io.viewq.cli.text.Output;
import io.viewq.cli.zone.EventText;
import io.viewq.client.ViewqClient;
import io.viewq.client.ViewqException;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.Event;
import io.viewq.protocol.wire.TaskInfo;
import io.viewq.protocol.wire.TaskState;
import java.io.IOException;
import java.time.Duration;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/**
 * Prints the old side's events beside each task's present state, and counts what needs a person.
 */
final class GapList implements OldGroup.Reader {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  /** How the two sides disagree about an event's task. */
  enum Conflict {
    /** It was completed there, and is unfinished here. */
    COMPLETED,
    /** It was cancelled, asked to stop or given up as dead there, and would run here. */
    STOPPED,
    /** A device held it when the old side stopped. */
    HELD,
    /** It is unfinished there, and unknown here, or only an earlier one with its id is. */
    MISSING
  }

  /** What {@code --json} prints of an event. */
  private record Line(
      @JsonRawValue String event,
      boolean maybe,
      String now,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String conflict) {}

  private final ViewqClient client;
  private final Output output;
  private final Optional<GapExport> export;
  private final Map<Conflict, Long> conflicts = new EnumMap<>(Conflict.class);
  private long events;
  private long unsure;

  GapList(ViewqClient client, Output output, Optional<GapExport> export) {
    this.client = client;
    this.output = output;
    this.export = export;
  }

  long events() {
    return events;
  }

  long unsure() {
    return unsure;
  }

  long count(Conflict conflict) {
    return conflicts.getOrDefault(conflict, 0L);
  }

  @Override
  public void take(List<OldGroup.Change> page) throws IOException {
    Map<List<String>, CompletableFuture<TaskInfo>> asked = new HashMap<>();
    for (OldGroup.Change change : page) {
      Event event = change.event();
      var _ =
          asked.computeIfAbsent(
              List.of(event.getZone(), event.getTask()),
              _ -> client.zone(event.getZone()).task(event.getTask()).deadline(TIMEOUT).start());
    }
    for (OldGroup.Change change : page) {
      Event event = change.event();
      take(change, await(requireNonNull(asked.get(List.of(event.getZone(), event.getTask())))));
    }
  }

  private void take(OldGroup.Change change, Optional<TaskInfo> now) throws IOException {
    Conflict conflict = conflictOf(change, now);
    events++;
    unsure += change.isSure() ? 0 : 1;
    if (conflict != null) {
      conflicts.merge(conflict, 1L, Long::sum);
    }
    if (conflict == Conflict.MISSING && export.isPresent()) {
      export.get().add(change.unfinishedAs().orElseThrow(), change.line());
    }
    String state = now.map(task -> Terminal.word(task.getState())).orElse("unknown");
    String word = conflict == null ? null : Terminal.word(conflict);
    output.printPart(
        () -> new Line(GapPages.jsonOf(change.event()), !change.isSure(), state, word),
        out ->
            out.println(
                "%s  now=%s%s%s"
                    .formatted(
                        EventText.lineOf(change.event()),
                        state,
                        word == null ? "" : "  conflict=" + word,
                        change.isSure() ? "" : "  maybe")));
  }

  private static @Nullable Conflict conflictOf(OldGroup.Change change, Optional<TaskInfo> now) {
    Event event = change.event();
    boolean isUnfinishedThere = change.unfinishedAs().isPresent();
    boolean isLaterHere = now.filter(it -> it.getEnqueuedAtMs() >= event.getAtMs()).isPresent();
    Optional<TaskInfo> open = now.filter(task -> !isFinished(task.getState()));
    // Both sides may have gone on to another task with that id.
    boolean isOpenHere = open.isPresent() && !(isUnfinishedThere && isLaterHere);
    boolean wouldRun =
        open.filter(it -> it.getState() != TaskState.DEAD && !it.getCancelRequested()).isPresent();
    return switch (event.getKind()) {
      case ENQUEUED -> isUnfinishedThere && !isLaterHere ? Conflict.MISSING : null;
      case COMPLETED -> isOpenHere ? Conflict.COMPLETED : null;
      case CANCELLED -> isOpenHere ? Conflict.STOPPED : null;
      case DEAD, CANCEL_REQUESTED -> isUnfinishedThere && wouldRun ? Conflict.STOPPED : null;
      default -> change.isHeld() ? Conflict.HELD : null;
    };
  }

  private static boolean isFinished(TaskState state) {
    return state == TaskState.COMPLETED || state == TaskState.CANCELLED;
  }

  private static Optional<TaskInfo> await(CompletableFuture<TaskInfo> task) {
    try {
      return Optional.of(task.join());
    } catch (CompletionException e) {
      if (e.getCause() instanceof ViewqException it && it.code() == ErrorCode.TASK_NOT_FOUND) {
        return Optional.empty();
      }
      throw new CommandException(
          ExitCode.UNAVAILABLE,
          "the list is cut short, since a task's present state could not be read: "
              + requireNonNullElse(e.getCause(), e).getMessage());
    }
  }
}
