package io.viewq.server.host;

import io.viewq.group.Incarnation;
import io.viewq.group.NodeId;
import io.viewq.group.Status;
import io.viewq.group.View;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs a group's views as they happen, but not those that a starting node merely replays. */
final class ViewLog {
  private static final Logger LOG = LoggerFactory.getLogger(ViewLog.class);

  private final int group;
  private final NodeId self;
  private final Incarnation incarnation;
  private final long recoveredIndex;
  private boolean isLive;

  ViewLog(int group, Surroundings node) {
    this.group = group;
    this.self = node.self();
    this.incarnation = node.storage().directory().incarnation();
    this.recoveredIndex = node.log().journal(group).lastIndex();
  }

  void statusChanged(Status status) {
    isLive |= status.serving();
  }

  void delivered(View view) {
    isLive |= view.index() > recoveredIndex && includesThisNode(view);
    if (isLive) {
      LOG.info(
          "group {} view {}: sequencer {}, members {} ({})",
          group,
          view.id(),
          view.sequencer(),
          view.members(),
          view.reason());
    }
  }

  private boolean includesThisNode(View view) {
    return view.members().contains(self)
        && view.roster().incarnationOf(self).hasStartOf(incarnation);
  }
}
