package io.viewq.group.detector;

import io.viewq.group.NodeId;

/** What the failure detector needs of a node's other links, in order to judge their speed. */
public interface LinkMeter {

  /** The stamp of a link that is closed, or that this node does not read. */
  long NO_STAMP = Long.MIN_VALUE;

  /** For a node whose links are never found slow. */
  LinkMeter NONE =
      new LinkMeter() {
        @Override
        public long receivedBytes(NodeId peer) {
          return 0;
        }

        @Override
        public long stampMillis(NodeId peer) {
          return NO_STAMP;
        }

        @Override
        public void sendPadding(NodeId peer, int bytes) {}
      };

  /** Counts all that this process has got from the peer, on links of any kind. */
  long receivedBytes(NodeId peer);

  /**
   * Returns a time by the peer's monotonic clock, before which all that it sent on the data link
   * has arrived. It may be up to a tenth of a second too early.
   */
  long stampMillis(NodeId peer);

  /** Sends that much on the data link, for the peer to count and discard. */
  void sendPadding(NodeId peer, int bytes);
}
