package io.viewq.group.flush;

import io.viewq.group.Epoch;
import io.viewq.group.NodeId;
import io.viewq.group.local.Leader;
import io.viewq.group.local.Local;
import io.viewq.group.log.Entry;
import io.viewq.group.log.GroupLog;
import io.viewq.group.log.LogOutline;
import io.viewq.group.log.Mark;
import io.viewq.group.message.Message;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A replica's part in another's {@link Flush}: it promises, then keeps its log still. */
public final class Participant {
  private final Local local;
  private final Leader candidate;

  private boolean promiseIsDurable;
  private int unanswered;
  private Message.@Nullable Fetch fetch;
  private boolean reading;

  public Participant(Local local, NodeId candidate, Epoch epoch) {
    this.local = local;
    this.candidate = new Leader(local, candidate, epoch);
    local.state().promise(epoch);
    local.environment().journal().sync(() -> promiseIsDurable = true);
  }

  public Leader leader() {
    return candidate;
  }

  public void onWedge(Message.Wedge wedge) {
    candidate.heard();
    unanswered = Math.max(unanswered, wedge.asking());
  }

  public void step() {
    // As in the flush itself, the vote of a node that is out of contact might rest on an old state.
    if (promiseIsDurable && unanswered != 0 && local.suspicions().isInContact(candidate.node())) {
      local.send(candidate.node(), new Message.Promise(unanswered, local.report(false)));
      unanswered = 0;
    }
    if (fetch != null && tryToAnswer(fetch)) {
      fetch = null;
    }
  }

  public void onFetch(Message.Fetch newest) {
    if (newest.epoch().equals(candidate.epoch())) {
      fetch = newest;
    }
  }

  /** Returns false if the answer has to wait for room, on the link or in memory. */
  private boolean tryToAnswer(Message.Fetch fetch) {
    GroupLog log = local.log();
    LogOutline outline = log.outline();
    if (!fetch.end().equals(outline.end()) || reading) {
      return true;
    }
    long common = outline.resumePoint(fetch.log());
    if (common == LogOutline.UNKNOWN) {
      local.send(
          candidate.node(),
          new Message.NeedsSnapshot(fetch.epoch(), fetch.log().last(), List.of(local.self())));
      return true;
    }
    if (!local.environment().transport().hasRoom(candidate.node())
        && log.bytesAfter(common) > local.tuning().trickleBytes()) {
      return false;
    }
    Mark previous = outline.markAt(common);
    if (log.isInMemory(common + 1)) {
      reply(previous, log.batchFrom(common + 1));
      return true;
    }
    reading = log.tryToRead(common + 1, local.memory().peerReads(), read -> reply(previous, read));
    return reading;
  }

  private void reply(Mark previous, List<Entry> entries) {
    reading = false;
    if (!entries.isEmpty()) {
      local.send(candidate.node(), new Message.Fetched(candidate.epoch(), previous, entries));
    }
  }
}
