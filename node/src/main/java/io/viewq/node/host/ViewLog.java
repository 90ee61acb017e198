package io.viewq.node.host;

import io.viewq.api.backend.Backend.SeenView;
import io.viewq.group.Checkpoint;
import io.viewq.group.Incarnation;
import io.viewq.group.NodeId;
import io.viewq.group.Status;
import io.viewq.group.View;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs a group's views as they happen, but not those that a starting node merely replays. */
final class ViewLog {
  private static final Logger LOG = LoggerFactory.getLogger(ViewLog.class);

  private final int group;
  private final NodeId self;
  private final Incarnation incarnation;
  private final long recoveredIndex;
  private final RecentViews recent;
  private Optional<List<NodeId>> members = Optional.empty();
  private boolean isLive;
  private boolean hasRefused;

  ViewLog(int group, HostContext node) {
    this.group = group;
    this.self = node.self();
    this.incarnation = node.storage().directory().incarnation();
    this.recoveredIndex = node.log().journal(group).lastIndex();
    this.recent = new RecentViews(node.clock());
  }

  void statusChanged(Status status) {
    isLive |= status.serving();
    recent.statusChanged(status);
  }

  /** Says so once in each view. */
  void refusedMessage() {
    if (!hasRefused) {
      LOG.warn("group {} orders nothing from a member that sends an unknown format", group);
    }
    hasRefused = true;
  }

  void delivered(View view, Checkpoint after) {
    hasRefused = false;
    members = Optional.of(view.members());
    recent.followDowntime(view);
    isLive |= view.index() > recoveredIndex && includesThisNode(view);
    if (isLive) {
      recent.add(view, after.elapsedMillis());
      LOG.info(
          "group {} view {}: sequencer {}, members {} ({})",
          group,
          view.id(),
          view.sequencer(),
          view.members(),
          view.reason());
    }
  }

  /** Returns the latest view's members, unless none has been delivered since the start. */
  Optional<List<NodeId>> members() {
    return members;
  }

  /** Returns the last views of note, oldest first. Like the rest, it is for the ordering thread. */
  List<SeenView> recent() {
    return recent.list();
  }

  private boolean includesThisNode(View view) {
    return view.members().contains(self)
        && view.roster().incarnationOf(self).hasStartOf(incarnation);
  }
}
