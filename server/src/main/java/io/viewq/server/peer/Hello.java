package io.viewq.server.peer;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.viewq.group.NodeId;

/**
 * The first bytes in each direction of a peer connection. The dialling node speaks first, and sends
 * nothing more until it has the answer.
 *
 * @param settings a hash of the settings on which replicas must agree
 * @param founders a hash of the first nodes' racks, which decide where groups begin; 0 from a node
 *     that was added
 * @param process drawn at random when the sender started
 */
record Hello(
    long cluster,
    long settings,
    long founders,
    NodeId from,
    NodeId to,
    long process,
    Purpose purpose) {
  /** Covers all that nodes say to each other, the groups' messages and log entries included. */
  static final int VERSION = 5;

  /** "VWP", then the version. All versions begin like this. */
  static final int PREAMBLE = ('V' << 24) | ('W' << 16) | ('P' << 8) | VERSION;

  /** An answer is addressed to this if its sender's map shows that the caller has been removed. */
  static final NodeId OUTCAST = new NodeId(0);

  static final int BYTES = 3 * Integer.BYTES + 4 * Long.BYTES + 1;

  ByteBuf encode() {
    return Unpooled.buffer(BYTES)
        .writeInt(PREAMBLE)
        .writeLong(cluster)
        .writeLong(settings)
        .writeLong(founders)
        .writeInt(from.number())
        .writeInt(to.number())
        .writeLong(process)
        .writeByte(purpose.code);
  }

  /** Refuses a stranger by its first four bytes, without waiting for a whole hello. */
  static void checkPreamble(int preamble) {
    if (preamble >>> 8 != PREAMBLE >>> 8) {
      throw new BadFrameException("it does not speak viewq's peer protocol");
    }
    if (preamble != PREAMBLE) {
      throw new BadFrameException(
          "it speaks version %d of the peer protocol, and this node version %d"
              .formatted(preamble & 0xff, VERSION));
    }
  }

  static Hello decode(ByteBuf in) {
    checkPreamble(in.readInt());
    return new Hello(
        in.readLong(),
        in.readLong(),
        in.readLong(),
        new NodeId(in.readInt()),
        new NodeId(in.readInt()),
        in.readLong(),
        Purpose.of(in.readByte()));
  }
}
