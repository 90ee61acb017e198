package io.viewq.server.directory;

import io.viewq.group.Decoder;
import io.viewq.group.Encoder;
import io.viewq.server.peer.BadFrameException;
import io.viewq.server.peer.Link;
import io.viewq.server.topology.Proposal;
import io.viewq.server.topology.TopologyJson;
import io.viewq.server.topology.Verdict;
import java.io.IOException;
import java.nio.ByteBuffer;

/** What a directory link carries: a one-byte kind, a number, and the rest. */
sealed interface DirectoryFrame {
  /** Says which version of the map the sender has. Each end begins with this. */
  record Has(long version) implements DirectoryFrame {}

  /** Carries a map that is newer than the one that the receiver was last known to have. */
  record Gives(long version, byte[] map) implements DirectoryFrame {}

  /** Passes a proposal towards the directory; it has come so many hops before. */
  record Asks(long id, int hops, Proposal proposal) implements DirectoryFrame {}

  record Answers(long id, Verdict verdict) implements DirectoryFrame {}

  /** Passes on word of an {@link AwaitedMap}, which the sender does not have. */
  record Awaits(long version, int rounds) implements DirectoryFrame {}

  default void sendOn(Link link) {
    Encoder out = new Encoder(64);
    ByteBuffer frame =
        (switch (this) {
              case Has(long version) -> out.number(1).number(version);
              case Gives(long version, byte[] map) -> out.number(2).number(version).bytes(map);
              case Asks(long id, int hops, Proposal proposal) ->
                  out.number(3).number(id).number(hops).bytes(TopologyJson.pack(proposal));
              case Answers(long id, Verdict verdict) ->
                  out.number(4).number(id).bytes(TopologyJson.pack(verdict));
              case Awaits(long version, int rounds) -> out.number(5).number(version).number(rounds);
            })
            .toBuffer();
    link.send(frame.remaining()).writeBytes(frame);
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
            case 4 -> new Answers(in.natural(), TopologyJson.unpack(in.bytes(), Verdict.class));
            case 5 -> new Awaits(in.natural(), in.upTo(AwaitedMap.ROUNDS));
            default -> throw new BadFrameException("it sent a frame of an unknown kind");
          });
    } catch (IllegalArgumentException | IOException e) {
      throw new BadFrameException("it sent a malformed frame: " + e.getMessage(), e);
    }
  }
}
