package io.viewq.node.peer;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelOption;
import io.netty.channel.unix.IntegerUnixChannelOption;
import io.netty.channel.unix.RawUnixChannelOption;
import java.nio.ByteBuffer;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The options with which a standby's connections share a lossy uplink. */
final class UplinkOptions {
  private static final Logger LOG = LoggerFactory.getLogger(UplinkOptions.class);

  private static final int SOL_SOCKET = 1;
  private static final int SO_MAX_PACING_RATE = 47;
  private static final byte[] BBR = "bbr".getBytes(US_ASCII);

  private static final ChannelOption<Integer> PACING_RATE =
      new IntegerUnixChannelOption("SO_MAX_PACING_RATE", SOL_SOCKET, SO_MAX_PACING_RATE);
  private static final ChannelOption<ByteBuffer> CONGESTION =
      new RawUnixChannelOption(
          "TCP_CONGESTION", TcpOptions.IPPROTO_TCP, TcpOptions.TCP_CONGESTION, BBR.length);

  private static final AtomicBoolean HAS_WARNED = new AtomicBoolean();

  private UplinkOptions() {}

  /** BBR goes by the link's measured rate, where CUBIC takes each lost packet for congestion. */
  static void pace(Channel channel, long bytesPerSecond, boolean forgetsRate) {
    try {
      channel.config().setOption(PACING_RATE, Math.clamp(bytesPerSecond, 1, Integer.MAX_VALUE));
      channel.config().setOption(CONGESTION, ByteBuffer.wrap(BBR));
      if (forgetsRate) {
        // The kernel starts an algorithm anew only if it follows another.
        channel.config().setOption(TcpOptions.RENO_CONGESTION, TcpOptions.reno());
        channel.config().setOption(CONGESTION, ByteBuffer.wrap(BBR));
      }
    } catch (ChannelException e) {
      if (channel.isActive() && !HAS_WARNED.getAndSet(true)) {
        LOG.warn(
            "the kernel does not allow BBR, so a standby is slow to catch up if the uplink loses packets; see docs/operating/standby.md ({})",
            e.getMessage());
      }
    }
  }
}
