package io.viewq.node;

import io.viewq.storage.NodeStorage;
import java.io.IOException;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Tells the operator of data that has been set aside, until it is gone. */
final class SetAsideWatch {
  /** How often to call {@link #check}. */
  static final int PERIOD_MILLIS = 2_000;

  private static final Logger LOG = LoggerFactory.getLogger(SetAsideWatch.class);

  private final NodeStorage storage;
  private volatile boolean isPresent;

  SetAsideWatch(NodeStorage storage, Path data) {
    this.storage = storage;
    check();
    if (isPresent) {
      LOG.error(
          "{} holds data that this node has set aside. It may be the only copy,"
              + " so the node never deletes it. Do that once 'viewq status' shows every group"
              + " ready and the tasks are as you expect",
          data.resolve("set-aside"));
    }
  }

  /** Looks at the disk, blocking. */
  void check() {
    try {
      isPresent = storage.hasSetAside();
    } catch (IOException e) {
      // An operator may be deleting the directory at this moment.
      LOG.debug("cannot look for data that was set aside", e);
    }
  }

  boolean isPresent() {
    return isPresent;
  }
}
