package io.viewq.dispatch.levels;

/** This program cannot work at the cluster's level, and must stop. The message is for operators. */
public final class LevelException extends RuntimeException {
  private static final long serialVersionUID = 1;

  LevelException(String message) {
    super(message);
  }
}
