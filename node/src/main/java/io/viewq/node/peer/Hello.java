package io.viewq.node.peer;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.viewq.cluster.config.Address;
import io.viewq.cluster.config.ConfigException;
import io.viewq.group.NodeId;
import io.viewq.state.levels.Program;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Optional;

/**
 * The first bytes in each direction of a peer connection. The dialling node speaks first, and sends
 * nothing more until it has the answer.
 *
 * @param settings a hash of the settings on which replicas must agree
 * @param founders a hash of the first nodes' racks, which decide where groups begin; 0 from a node
 *     that was added
 * @param process drawn at random when the sender started
 * @param level the cluster's, as far as the sender knows
 * @param place absent from release 0.4.0
 */
public record Hello(
    long cluster,
    long settings,
    long founders,
    NodeId from,
    NodeId to,
    long process,
    Program program,
    int level,
    Purpose purpose,
    Optional<Place> place) {
  /**
   * Which history of the cluster the sender's map is of.
   *
   * @param directoryEra see {@link io.viewq.cluster.topology.Topology#directoryEra}
   * @param address the sender's own, if the directory made that map
   */
  record Place(long directoryEra, Optional<Address> address) {
    byte[] encode() {
      byte[] text = address.map(Address::toString).orElse("").getBytes(UTF_8);
      return ByteBuffer.allocate(Long.BYTES + Short.BYTES + text.length)
          .putLong(directoryEra)
          .putShort((short) text.length)
          .put(text)
          .array();
    }

    static Place decode(ByteBuf in) {
      try {
        long directoryEra = in.readLong();
        String text = in.readString(in.readUnsignedShort(), UTF_8);
        return new Place(
            directoryEra, Optional.of(text).filter(it -> !it.isEmpty()).map(Address::parse));
      } catch (IndexOutOfBoundsException | ConfigException e) {
        throw new BadFrameException("its hello has a malformed address", e);
      }
    }
  }

  /**
   * It stays as it is, since {@linkplain Program levels} cover all that nodes say to each other.
   */
  static final int VERSION = 5;

  /** "VWP", then the version. All versions begin like this. */
  static final int PREAMBLE = ('V' << 24) | ('W' << 16) | ('P' << 8) | VERSION;

  /** An answer is addressed to this if its sender's map shows that the caller has been removed. */
  static final NodeId OUTCAST = new NodeId(0);

  /** A release's version is padded to this length. */
  private static final int VERSION_BYTES = 32;

  /** The fields that every release has. More may be appended, and unknown ones are skipped. */
  static final int BYTES = 6 * Integer.BYTES + Short.BYTES + 4 * Long.BYTES + VERSION_BYTES + 1;

  ByteBuf encode() {
    byte[] appended = place.map(Place::encode).orElse(new byte[0]);
    return Unpooled.buffer(BYTES + appended.length)
        .writeInt(PREAMBLE)
        .writeShort(appended.length)
        .writeLong(cluster)
        .writeLong(settings)
        .writeLong(founders)
        .writeInt(from.number())
        .writeInt(to.number())
        .writeLong(process)
        .writeBytes(Arrays.copyOf(program.version().getBytes(US_ASCII), VERSION_BYTES))
        .writeInt(program.lowestLevel())
        .writeInt(program.highestLevel())
        .writeInt(level)
        .writeByte(purpose.code)
        .writeBytes(appended);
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

  /** Whether all of a hello has arrived, given a good preamble. */
  static boolean isWhole(ByteBuf in) {
    return in.readableBytes() >= BYTES
        && in.readableBytes() >= BYTES + in.getUnsignedShort(in.readerIndex() + Integer.BYTES);
  }

  static Hello decode(ByteBuf bytes) {
    checkPreamble(bytes.readInt());
    int appended = bytes.readUnsignedShort();
    ByteBuf in = bytes.readSlice(BYTES - Integer.BYTES - Short.BYTES + appended);
    return new Hello(
        in.readLong(),
        in.readLong(),
        in.readLong(),
        new NodeId(in.readInt()),
        new NodeId(in.readInt()),
        in.readLong(),
        new Program(readVersion(in), in.readInt(), in.readInt()),
        in.readInt(),
        Purpose.of(in.readByte()),
        in.isReadable() ? Optional.of(Place.decode(in)) : Optional.empty());
  }

  /** Drops the padding, and whatever else must not get into a log. */
  private static String readVersion(ByteBuf in) {
    return in.readString(VERSION_BYTES, US_ASCII).replaceAll("\\P{Graph}", "");
  }
}
