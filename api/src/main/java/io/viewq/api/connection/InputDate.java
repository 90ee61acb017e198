package io.viewq.api.connection;

import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.EpollTcpInfo;
import io.viewq.group.Clock;

/**
 * When one connection's requests arrived. They are dated as their bytes are read, since they may
 * then wait for seconds, behind other requests or for a token's check. It runs on the loop's
 * thread.
 */
final class InputDate {
  private static final int TCP_ESTABLISHED = 1;

  private final Channel channel;
  private final UnreadPauses unread;
  private final Clock clock;

  /** The {@link UnreadPauses#pauseCount} when the socket was last read. */
  private long readAtPauseCount;

  /** The same, once nothing of that is left. An HTTP request is left until it is answered. */
  private long emptiedAtPauseCount;

  private long arrivedMillis;
  private boolean isFromPause;
  private long notBeforeMillis = Long.MIN_VALUE;

  /** Whether the socket has been left unread, so that bytes may have waited in it. */
  private boolean wasLeftUnread;

  InputDate(Channel channel, UnreadPauses unread, Clock clock) {
    this.channel = channel;
    this.unread = unread;
    this.clock = clock;
  }

  void noteRead() {
    long waitedMillis = unread.waitedMillis(emptiedAtPauseCount);
    isFromPause = waitedMillis > 0;
    if (wasLeftUnread) {
      waitedMillis = Math.max(waitedMillis, silentMillis());
    }
    arrivedMillis = clock.monotonicMillis() - waitedMillis;
  }

  boolean isFromPause() {
    return isFromPause;
  }

  void noteEndOfRead() {
    readAtPauseCount = unread.pauseCount();
    wasLeftUnread = !channel.config().isAutoRead();
  }

  void noteLeftUnread() {
    wasLeftUnread = true;
  }

  void noteEmptied() {
    emptiedAtPauseCount = readAtPauseCount;
  }

  /** Does not hold a claim's wait, which began then, against the requests that are behind it. */
  void excuseWait(long beganMillis, long waitMillis) {
    notBeforeMillis = Math.min(clock.monotonicMillis(), beganMillis + waitMillis);
  }

  /** Returns when the request that is taken now had wholly arrived, by the monotonic clock. */
  long arrivedMillis() {
    return Math.max(notBeforeMillis, arrivedMillis);
  }

  /** Returns for how long a request that is under way, and arrived at that time, has waited. */
  long waitedMillis(long sinceMillis) {
    return Math.max(
        clock.monotonicMillis() - sinceMillis, unread.waitedMillis(emptiedAtPauseCount));
  }

  /** Asks the kernel for how long the client has sent nothing. It sees through any pause. */
  long silentMillis() {
    try {
      return tcp().lastDataRecv();
    } catch (ChannelException _) {
      return 0; // It has been closed.
    }
  }

  /** The same as a monotonic time. The clock is read first, so a pause can only make it earlier. */
  long lastByteMillis() {
    return clock.monotonicMillis() - silentMillis();
  }

  /** Asks the kernel, which knows of a hang-up that lies behind bytes that are yet to be read. */
  boolean hasHungUp() {
    try {
      return tcp().state() != TCP_ESTABLISHED;
    } catch (ChannelException _) {
      return true;
    }
  }

  private EpollTcpInfo tcp() {
    return ((EpollSocketChannel) channel).tcpInfo();
  }
}
