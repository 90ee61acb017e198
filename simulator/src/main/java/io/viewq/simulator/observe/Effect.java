package io.viewq.simulator.observe;

import io.viewq.protocol.wire.EnqueuedTask;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Write;
import io.viewq.simulator.observe.Observation.Answered;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * What the workload's requests must achieve now and then. No checker would notice a verb that is
 * always refused, or that never finds a task.
 */
public enum Effect {
  ENQUEUE,
  CLAIM,
  CLAIM_BY_ID,
  COMPLETE,
  COMPLETE_MANY,
  CLAIM_NEXT,
  REQUEUE,
  EXTEND,
  CANCEL,
  RELEASE,
  UPDATE,
  ADD_AFTER,
  CANCEL_WHERE,
  RELEASE_WHERE,
  UPDATE_WHERE,
  CONFIGURE,
  OPEN_SESSION,
  RESOLVE,
  GET_TASK,
  GET_QUEUE,
  GET_WORKER,
  GET_LOCK,
  GET_TAG,
  GET_HISTORY,
  LIST_QUEUES,
  LIST_TASKS,
  LIST_TAG,
  READ_EVENTS;

  /** Takes the situations that some runs have reached. */
  public static List<Effect> missingFrom(Set<String> reached) {
    return Stream.of(values()).filter(effect -> !reached.contains(effect.situation())).toList();
  }

  String situation() {
    return "effect: " + this;
  }

  boolean isShownBy(Answered answered) {
    Write write = answered.attempt().operation().request().getWrite();
    Reply reply = answered.reply();
    return switch (this) {
      case ENQUEUE ->
          reply.getEnqueued().getTasksList().stream().anyMatch(EnqueuedTask::getCreated);
      case CLAIM -> write.hasClaim() && reply.getClaims().getTasksCount() > 0;
      case CLAIM_BY_ID -> write.hasClaimTask() && reply.getClaims().getTasksCount() > 0;
      case COMPLETE -> write.getComplete().getTasksCount() == 0 && reply.hasCompleted();
      case COMPLETE_MANY -> reply.getCompleted().getCount() > 1;
      case CLAIM_NEXT -> reply.getCompleted().getNext().getTasksCount() > 0;
      case REQUEUE -> write.hasRequeue() && reply.hasChanged();
      case EXTEND -> write.hasExtend() && reply.hasChanged();
      case CANCEL -> write.hasCancel() && reply.hasChanged();
      case RELEASE -> write.hasRelease() && reply.hasChanged();
      case UPDATE -> write.hasUpdate() && reply.hasChanged();
      case ADD_AFTER -> write.getUpdate().getAddAfterCount() > 0 && reply.hasChanged();
      case CANCEL_WHERE -> reply.getRecalled().getCancelled() > 0;
      case RELEASE_WHERE -> reply.getReleased() > 0;
      case UPDATE_WHERE -> reply.getUpdated() > 0;
      case CONFIGURE -> reply.hasConfigured();
      case OPEN_SESSION -> reply.hasSessionOpened();
      case RESOLVE -> reply.getResolved().hasOriginal();
      case GET_TASK -> reply.hasTask();
      case GET_QUEUE -> reply.hasQueue();
      case GET_WORKER -> reply.hasWorker();
      case GET_LOCK -> reply.hasLock();
      case GET_TAG -> reply.hasTag();
      case GET_HISTORY -> reply.hasHistory();
      case LIST_QUEUES -> reply.getQueues().getQueuesCount() > 0;
      case LIST_TASKS -> reply.getTasks().getTasksCount() > 0;
      case LIST_TAG ->
          answered.attempt().operation().request().getListTasks().hasTag()
              && reply.getTasks().getTasksCount() > 0;
      case READ_EVENTS -> reply.getEvents().getEventsCount() > 0;
    };
  }
}
