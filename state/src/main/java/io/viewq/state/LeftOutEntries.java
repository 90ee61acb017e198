package io.viewq.state;

import io.viewq.group.Checkpoint;
import io.viewq.group.Delivery;
import io.viewq.group.log.Entry;
import io.viewq.protocol.wire.Configure;
import io.viewq.protocol.wire.Event;
import io.viewq.protocol.wire.GetTask;
import io.viewq.protocol.wire.NewTask;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.TaskInfo;
import io.viewq.protocol.wire.TaskState;
import io.viewq.rows.Store;
import io.viewq.state.sessions.Session;
import io.viewq.state.tasks.LoggedCommand;
import io.viewq.state.tasks.TaskIds;
import io.viewq.state.zones.SurrenderedTask;
import io.viewq.state.zones.ZoneSource;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Tells what the entries that a recovery leaves out would have done. It applies them to a copy of
 * the state that the recovery goes on from, whose checkpoint stays where it is. Their effects are
 * therefore in memory, which the senders' windows of unstable messages bound.
 */
public final class LeftOutEntries {
  /** A change of a queue's or a lock's settings, which has no event. */
  public record Setting(String zone, long position, long atMillis, Configure change) {}

  private record TaskName(String zone, String id) {}

  private final StateMachine state;
  private final long keptPosition;
  private final List<Setting> settings = new ArrayList<>();

  /**
   * Applies the entries, which follow the store's checkpoint.
   *
   * @param zones must fork and save nothing
   */
  public LeftOutEntries(DispatchConfig config, Store copy, ZoneSource zones, List<byte[]> entries) {
    state = new StateMachine(config, copy, new NoWaiters());
    state.beginZones(zones);
    keptPosition = state.checkpoint().position();
    for (byte[] entry : entries) {
      apply(Entry.decode(entry));
      var _ = state.forkIfDue(zones);
    }
  }

  private void apply(Entry entry) {
    Checkpoint before = state.checkpoint();
    long timeMillis = entry.stamp().timeMillis();
    switch (entry) {
      case Entry.ViewChange change -> {
        long position = before.position() + 1;
        state.advanceTo(before.afterView(change.view(), position, timeMillis, before.digest()));
        state.apply(change.view());
      }
      case Entry.Messages it -> {
        List<ByteBuffer> messages = it.bundle().messages();
        Checkpoint after = before.afterMessages(messages.size(), timeMillis, before.digest());
        apply(new Delivery(it.bundle().node(), /* local= */ false, messages, after));
      }
    }
  }

  private void apply(Delivery delivery) {
    state.advanceTo(delivery.after());
    LogReader reader = new LogReader();
    for (int i = 0; i < delivery.messages().size(); i++) {
      long position = delivery.positionOf(i);
      Ordered message = reader.read(delivery.messages().get(i));
      if (message != null
          && state.apply(message, position) instanceof Outcome.Applied applied
          && message instanceof LoggedWrite write
          && write.command() instanceof LoggedCommand.Other(var command)
          && command.hasConfigure()
          && !applied.reply().hasFailure()) {
        long atMillis = delivery.after().timeMillis() + state.wallOffsetMillis();
        settings.add(
            new Setting(write.zone().toString(), position, atMillis, command.getConfigure()));
      }
    }
  }

  /** Returns the last position that the recovery keeps. */
  public long keptPosition() {
    return keptPosition;
  }

  public List<Setting> settings() {
    return List.copyOf(settings);
  }

  /** Gives their events, oldest first. */
  public void forEachEvent(Consumer<Event> out) {
    var _ =
        state
            .board()
            .laterEvents()
            .read(
                keptPosition,
                0,
                event -> {
                  out.accept(event);
                  return true;
                });
  }

  /**
   * Returns the tasks that they enqueue and do not finish, by their last state, each after those
   * that it waits for. Replies are not among them: a task's completion makes its reply again.
   */
  public Map<TaskState, List<SurrenderedTask>> unfinishedTasks() {
    Set<TaskName> enqueued = new LinkedHashSet<>();
    forEachEvent(
        event -> {
          if (event.getKind() == Event.Kind.ENQUEUED && !TaskIds.isOfReply(event.getTask())) {
            enqueued.add(new TaskName(event.getZone(), event.getTask()));
          }
        });
    Map<TaskState, List<SurrenderedTask>> byState = new EnumMap<>(TaskState.class);
    Consumer<SurrenderedTask> keep =
        task -> {
          if (enqueued.contains(new TaskName(task.zone(), task.info().getId()))) {
            byState.computeIfAbsent(task.info().getState(), _ -> new ArrayList<>()).add(task);
          }
        };
    Consumer<SurrenderedTask> keepInOrder = new InOrderOfSteps(this::find, keep);
    for (TaskName name : enqueued) {
      SurrenderedTask task = find(name.zone(), name.id());
      if (isUnfinished(task.info())) {
        (task.info().getState() == TaskState.BLOCKED ? keepInOrder : keep).accept(task);
      }
    }
    return byState;
  }

  /** It has no state if the task is forgotten. */
  private SurrenderedTask find(String zone, String id) {
    Request request =
        Request.newBuilder().setZone(zone).setGetTask(GetTask.newBuilder().setTask(id)).build();
    TaskInfo task = state.board().read(request, state.checkpoint().timeMillis()).getTask();
    return isUnfinished(task)
        ? GapPage.withTerms(state, zone, task)
        : new SurrenderedTask(zone, task, NewTask.getDefaultInstance());
  }

  private static boolean isUnfinished(TaskInfo task) {
    return SurrenderedZones.UNFINISHED.contains(task.getState());
  }

  private static final class NoWaiters implements StateMachine.Listener {
    @Override
    public void mayHaveWork(String zone, String queue) {}

    @Override
    public void decided(Session session, long seq) {}

    @Override
    public void ended(String session, long seq, Reply result) {}

    @Override
    public void superseded(String session) {}
  }
}
