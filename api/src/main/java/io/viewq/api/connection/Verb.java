package io.viewq.api.connection;

import io.viewq.state.validation.ValidRequest;

/** The kinds of request that metrics tell apart. */
enum Verb {
  OPEN_SESSION,
  ENQUEUE,
  CLAIM,
  /** Apart from other claims, since its duration is mostly the wait that it asked for. */
  WAITING_CLAIM,
  CLAIM_TASK,
  COMPLETE,
  REQUEUE,
  EXTEND,
  CANCEL,
  RELEASE,
  UPDATE,
  CONFIGURE,
  RESOLVE,
  RESUME,
  GET_TASK,
  GET_QUEUE,
  LIST_QUEUES,
  LIST_TASKS,
  GET_WORKER,
  GET_LOCK,
  GET_TAG,
  GET_OPERATION,
  SEARCH,
  GET_HISTORY,
  READ_EVENTS,
  /** Apart for the same reason as a waiting claim. */
  WAITING_READ_EVENTS,
  DESCRIBE_CLUSTER,
  /** A request that was refused before it was understood. */
  UNKNOWN;

  static Verb of(ValidRequest request) {
    return switch (request.kind()) {
      case WRITE -> ofWrite(request);
      case OPEN_SESSION -> OPEN_SESSION;
      case RESOLVE -> RESOLVE;
      case RESUME -> RESUME;
      case GET_TASK -> GET_TASK;
      case GET_QUEUE -> GET_QUEUE;
      case LIST_QUEUES -> LIST_QUEUES;
      case LIST_TASKS -> LIST_TASKS;
      case GET_WORKER -> GET_WORKER;
      case GET_LOCK -> GET_LOCK;
      case GET_TAG -> GET_TAG;
      case GET_OPERATION -> GET_OPERATION;
      case SEARCH -> SEARCH;
      case GET_HISTORY -> GET_HISTORY;
      case READ_EVENTS -> request.waitMillis() == 0 ? READ_EVENTS : WAITING_READ_EVENTS;
      case DESCRIBE_CLUSTER -> DESCRIBE_CLUSTER;
      case ABANDON, AUTHENTICATE, KIND_NOT_SET -> UNKNOWN;
    };
  }

  private static Verb ofWrite(ValidRequest write) {
    return switch (write.command()) {
      case ENQUEUE -> ENQUEUE;
      case CLAIM -> write.waitMillis() == 0 ? CLAIM : WAITING_CLAIM;
      case CLAIM_TASK -> CLAIM_TASK;
      case COMPLETE -> COMPLETE;
      case REQUEUE -> REQUEUE;
      case EXTEND -> EXTEND;
      case CANCEL -> CANCEL;
      case RELEASE -> RELEASE;
      case UPDATE -> UPDATE;
      case CONFIGURE -> CONFIGURE;
      case COMMAND_NOT_SET -> UNKNOWN;
    };
  }
}
