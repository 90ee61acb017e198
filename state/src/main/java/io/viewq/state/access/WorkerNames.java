package io.viewq.state.access;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;

/** Ties the names of workers to the owner of a token. */
public final class WorkerNames {
  /** Joins an owner's name to the rest of a worker's. No owner's name contains it. */
  public static final char SEPARATOR = '/';

  private WorkerNames() {}

  /** Whether the worker is the owner, or one of those whose names go on from the owner's. */
  public static boolean owns(String owner, String worker) {
    byte[] utf8 = owner.getBytes(UTF_8);
    return owns(utf8, 0, utf8.length, worker.getBytes(UTF_8));
  }

  /** The same in UTF-8, with the owner in a part of an array. */
  public static boolean owns(byte[] owner, int from, int length, byte[] worker) {
    return (worker.length == length || (worker.length > length && worker[length] == SEPARATOR))
        && Arrays.equals(worker, 0, length, owner, from, from + length);
  }
}
