package io.viewq.node.directory;

import io.viewq.cluster.topology.Proposal;
import io.viewq.cluster.topology.ProposalResult;
import io.viewq.cluster.topology.TopologyJson;
import io.viewq.group.Decoder;
import io.viewq.group.Encoder;
import io.viewq.node.peer.BadFrameException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.BitSet;

/** What a directory link carries: a one-byte kind, a number, and the rest. */
sealed interface DirectoryFrame {
  /** Says which version of the map the sender has. Each end begins with this. */
  record Has(long version) implements DirectoryFrame {}

  /** Carries a map that is newer than the one that the receiver was last known to have. */
  record Gives(long version, byte[] map) implements DirectoryFrame {}

  /** Passes a proposal towards the directory; it has come so many hops before. */
  record Asks(long id, int hops, Proposal proposal) implements DirectoryFrame {}

  record Answers(long id, ProposalResult verdict) implements DirectoryFrame {}

  /**
   * Says that a map of this version, which the receiver has by now, comes from some node's data
   * directory. See {@link MapCache#isFromData}.
   */
  record FromData(long version) implements DirectoryFrame {}

  /** Passes on a {@link FoundingPermit} that was granted at that time, since 1970. */
  record Permits(long grantedMillis) implements DirectoryFrame {}

  /** Asks of which groups the receiver has any data. */
  record AsksHeld(long id) implements DirectoryFrame {}

  record Holds(long id, BitSet groups) implements DirectoryFrame {}

  default void sendOn(DirectoryLinks.Link link) {
    Encoder out = new Encoder(64);
    ByteBuffer frame =
        (switch (this) {
              case Has(long version) -> out.number(1).number(version);
              case Gives(long version, byte[] map) -> out.number(2).number(version).bytes(map);
              case Asks(long id, int hops, Proposal proposal) ->
                  out.number(3).number(id).number(hops).bytes(TopologyJson.pack(proposal));
              case Answers(long id, ProposalResult verdict) ->
                  out.number(4).number(id).bytes(TopologyJson.pack(verdict));
              case FromData(long version) -> out.number(6).number(version);
              case Permits(long grantedMillis) -> out.number(7).number(grantedMillis);
              case AsksHeld(long id) -> out.number(8).number(id);
              case Holds(long id, BitSet groups) ->
                  out.number(9).number(id).bytes(groups.toByteArray());
            })
            .toBuffer();
    link.send(frame);
  }

  static DirectoryFrame decode(ByteBuffer frame) {
    try {
      Decoder in = new Decoder(frame);
      return in.end(
          switch (in.upTo(Byte.MAX_VALUE)) {
            case 1 -> new Has(in.natural());
            case 2 -> new Gives(in.natural(), in.bytes());
            case 3 ->
                new Asks(
                    in.natural(),
                    in.upTo(Byte.MAX_VALUE),
                    TopologyJson.unpack(in.bytes(), Proposal.class));
            case 4 ->
                new Answers(in.natural(), TopologyJson.unpack(in.bytes(), ProposalResult.class));
            case 6 -> new FromData(in.natural());
            case 7 -> new Permits(in.natural());
            case 8 -> new AsksHeld(in.natural());
            case 9 -> new Holds(in.natural(), BitSet.valueOf(in.bytes()));
            default -> throw new BadFrameException("it sent a frame of an unknown kind");
          });
    } catch (IllegalArgumentException | IOException e) {
      throw new BadFrameException("it sent a malformed frame: " + e.getMessage(), e);
    }
  }
}
