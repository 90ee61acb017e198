package io.viewq.node.peer;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.channel.unix.IntegerUnixChannelOption;
import io.netty.channel.unix.RawUnixChannelOption;
import io.viewq.group.detector.LinkMeter.Bulk;
import io.viewq.group.detector.LinkMeter.Reading;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/** The TCP options of Linux that links use, and that Netty has no names for. */
final class TcpOptions {
  static final int IPPROTO_TCP = 6;

  /** A kernel before 6.15 refuses it, and keeps its 200 ms. */
  static final ChannelOption<Integer> RTO_MIN_MICROS =
      new IntegerUnixChannelOption("viewq.TCP_RTO_MIN_US", IPPROTO_TCP, 45);

  /** Two ticks of the slowest kernel clock, which is the least that every build accepts. */
  static final int LEAST_RTO_MICROS = 20_000;

  static final int TCP_CONGESTION = 13;
  private static final byte[] RENO = "reno".getBytes(US_ASCII);

  /** Takes {@link #reno}, the one algorithm that every kernel allows to anybody. */
  static final ChannelOption<ByteBuffer> RENO_CONGESTION =
      new RawUnixChannelOption(
          "viewq.TCP_CONGESTION_RENO", IPPROTO_TCP, TCP_CONGESTION, RENO.length);

  // Offsets in struct tcp_info. A kernel leaves the fields that it lacks at zero.
  private static final int TOTAL_RETRANS = 100;
  private static final int DATA_SEGS_IN = 152;
  private static final int DATA_SEGS_OUT = 156;
  private static final int RCV_OOOPACK = 224;

  private static final ChannelOption<ByteBuffer> INFO =
      new RawUnixChannelOption("viewq.TCP_INFO", IPPROTO_TCP, 11, RCV_OOOPACK + Integer.BYTES);

  private TcpOptions() {}

  static ByteBuffer reno() {
    return ByteBuffer.wrap(RENO);
  }

  /** Reads an open socket's counters. They wrap around, which their differences survive. */
  static Reading read(Channel channel, int unansweredProbes, Bulk bulk) {
    ByteBuffer info = channel.config().getOption(INFO).order(ByteOrder.nativeOrder());
    return new Reading(
        unansweredProbes,
        info.getInt(DATA_SEGS_IN) + info.getInt(DATA_SEGS_OUT),
        info.getInt(TOTAL_RETRANS) + info.getInt(RCV_OOOPACK),
        bulk);
  }
}
