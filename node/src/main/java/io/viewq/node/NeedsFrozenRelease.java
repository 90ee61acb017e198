package io.viewq.node;

/** A node's data is older than this release serves. The message says why, for operators. */
public final class NeedsFrozenRelease extends RuntimeException {
  private static final long serialVersionUID = 1;

  NeedsFrozenRelease(String why) {
    super(why);
  }
}
