package io.viewq.client.worker;

/** Why a handler must stop. The gravest comes first. */
public enum StopReason {
  /** The task is no longer this worker's, or the worker has failed. */
  LOST,

  /** The lease could not be renewed, and is about to end. Only this reason can pass again. */
  LAPSED,

  /** Somebody has asked for the task to be cancelled. */
  CANCELLED,

  /** The worker is stopping, and its grace is over. */
  STOPPING
}
