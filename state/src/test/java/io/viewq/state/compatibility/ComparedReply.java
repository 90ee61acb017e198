package io.viewq.state.compatibility;

import io.viewq.protocol.wire.EventPage;
import io.viewq.protocol.wire.QueueInfo;
import io.viewq.protocol.wire.QueueList;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Resolved;
import io.viewq.protocol.wire.TagInfo;
import java.util.List;

/**
 * Lists all the ways in which a reply at level 2 may differ from that of release 0.4.0. Only what
 * is never stored may be listed: the digests are compared whole. {@link SupersededOpenings} has the
 * one way that depends on earlier replies.
 */
final class ComparedReply {
  private ComparedReply() {}

  /** Returns the part of the reply that must be the same. */
  static Reply of(Reply reply) {
    Reply.Builder part = reply.toBuilder();
    switch (reply.getKindCase()) {
      case FAILURE -> part.setFailure(reply.getFailure().toBuilder().clearMessage().clearCause());
      case RESOLVED -> part.setResolved(of(reply.getResolved()));
      case EVENTS -> part.setEvents(of(reply.getEvents()));
      case LOCK ->
          part.setLock(reply.getLock().toBuilder().clearCapacity().clearHeld().clearHolders());
      // Release 0.5.0 also names the prefixes that the request's token may not see.
      case RESUMED -> {
        if (reply.getResumed().hasQuarantine()) {
          var left = reply.getResumed().getQuarantine().toBuilder().clearResumedPrefixes();
          part.setResumed(reply.getResumed().toBuilder().setQuarantine(left));
        }
      }
      case TAG -> part.setTag(of(reply.getTag()));
      case QUEUE -> part.setQueue(of(reply.getQueue()));
      case QUEUES ->
          part.setQueues(
              QueueList.newBuilder().addAllQueues(of(reply.getQueues().getQueuesList())));
      case FOUND ->
          part.setFound(
              reply.getFound().toBuilder()
                  .clearQueues()
                  .addAllQueues(of(reply.getFound().getQueuesList())));
      default -> {}
    }
    return part.build();
  }

  /** Today's code gives no clock, whose field is gone, and says only whether it dropped events. */
  private static EventPage of(EventPage page) {
    EventPage.Builder part =
        EventPage.newBuilder()
            .addAllEvents(page.getEventsList())
            .setNext(page.getNext())
            .setMore(page.getMore())
            .setChildren(page.getChildren())
            .setStart(page.getStart());
    return (page.hasDroppedAgoMs() ? part.setDroppedAgoMs(0) : part).build();
  }

  /** In a quarantine, the releases count some held tasks as overdue that are not. */
  private static TagInfo of(TagInfo tag) {
    return tag.toBuilder().setClaimed(tag.getClaimed() + tag.getOverdue()).clearOverdue().build();
  }

  private static List<QueueInfo> of(List<QueueInfo> queues) {
    return queues.stream().map(ComparedReply::of).toList();
  }

  private static QueueInfo of(QueueInfo queue) {
    return queue.toBuilder().clearOldestReadyIsBound().build();
  }

  private static Resolved of(Resolved resolved) {
    return resolved.hasOriginal()
        ? resolved.toBuilder().setOriginal(of(resolved.getOriginal())).build()
        : resolved;
  }
}
