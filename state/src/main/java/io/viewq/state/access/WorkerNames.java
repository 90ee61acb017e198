package io.viewq.state.access;

/** Ties the names of workers to the owner of a token. */
public final class WorkerNames {
  /** Joins an owner's name to the rest of a worker's. No owner's name contains it. */
  public static final char SEPARATOR = '/';

  private WorkerNames() {}

  /** Whether the worker is the owner, or one of those whose names go on from the owner's. */
  public static boolean owns(String owner, String worker) {
    return worker.startsWith(owner)
        && (worker.length() == owner.length() || worker.charAt(owner.length()) == SEPARATOR);
  }
}
