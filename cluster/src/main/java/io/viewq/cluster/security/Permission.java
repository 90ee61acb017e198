package io.viewq.cluster.security;

import io.viewq.protocol.wire.Write;
import io.viewq.state.validation.ValidRequest;

/** The kinds of thing that a role may be allowed to do. */
public enum Permission {
  READ("read tasks and queues"),
  READ_ANY_WORKER("read what other workers hold or did"),
  SEARCH("search across zones"),
  USE_SESSIONS("open sessions or resolve operations"),
  WORK("claim, complete, requeue or extend"),
  PRODUCE("enqueue, cancel or update"),
  SUPERVISE("release tasks, configure queues or resume zones"),
  MONITOR("read a node's state or metrics"),
  ACT_AS_ANY_WORKER("act as other workers"),
  BACK_UP("take backups"),
  ADMINISTER("change the cluster or recover groups");

  /** Completes "may not ...". */
  final String phrase;

  Permission(String phrase) {
    this.phrase = phrase;
  }

  static Permission neededBy(ValidRequest request) {
    return switch (request.kind()) {
      case WRITE -> neededBy(request.command());
      case OPEN_SESSION, RESOLVE -> USE_SESSIONS;
      case SEARCH -> SEARCH;
      case RESUME -> SUPERVISE;
      case READ_EVENTS -> request.zone().isEmpty() ? SEARCH : READ;
      case GET_TASK,
          GET_HISTORY,
          GET_LOCK,
          GET_TAG,
          GET_OPERATION,
          GET_QUEUE,
          LIST_QUEUES,
          LIST_TASKS,
          GET_WORKER,
          DESCRIBE_CLUSTER,
          ABANDON,
          AUTHENTICATE,
          KIND_NOT_SET ->
          READ;
    };
  }

  private static Permission neededBy(Write.CommandCase command) {
    return switch (command) {
      case CLAIM, CLAIM_TASK, COMPLETE, REQUEUE, EXTEND -> WORK;
      case ENQUEUE, CANCEL, UPDATE -> PRODUCE;
      case RELEASE, CONFIGURE, COMMAND_NOT_SET -> SUPERVISE;
    };
  }
}
