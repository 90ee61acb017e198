package io.viewq.api.binary;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.viewq.api.connection.BulkyRequests;
import io.viewq.protocol.Limits;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.Write;
import io.viewq.state.validation.InvalidRequestException;
import io.viewq.state.validation.RequestParser;
import java.io.IOException;

/** Looks into the frames that clients send, without checking them. */
final class Frames {
  /** The largest command, and room for the zone and the operation ID around it. */
  static final int MAX_BYTES = Limits.REQUEST_BYTES + (1 << 10);

  /** A tag and the longest varint: as much of a frame as {@link #idOf} looks at. */
  static final int ID_BYTES = 11;

  /** Enough of a frame for {@link #envelopeOf}, with the longest names. */
  static final int ENVELOPE_BYTES = 1 << 10;

  /** As many as a write has besides its session and its command. */
  private static final int NUMBERS_IN_A_ROW = 4;

  private Frames() {}

  /** Whether one of the whole frames in the buffer abandons that request. It consumes none. */
  static boolean abandon(ByteBuf frames, long id) {
    ByteBuf rest = frames.duplicate();
    try {
      while (rest.readableBytes() >= Integer.BYTES) {
        long length = rest.readUnsignedInt();
        if (length > rest.readableBytes()) {
          break;
        }
        Request later = RequestParser.parse(ByteBufUtil.getBytes(rest.readSlice((int) length)));
        if (later.hasAbandon() && later.getAbandon().getId() == id) {
          return true;
        }
      }
    } catch (InvalidRequestException _) {
      // That frame is refused in its turn.
    }
    return false;
  }

  /** Returns the id of a frame that cannot be decoded, if it is the first field; otherwise 0. */
  static long idOf(byte[] frame) {
    CodedInputStream in = CodedInputStream.newInstance(frame);
    try {
      int tag = in.readTag();
      return WireFormat.getTagFieldNumber(tag) == Request.ID_FIELD_NUMBER
              && WireFormat.getTagWireType(tag) == WireFormat.WIRETYPE_VARINT
          ? in.readUInt64()
          : 0;
    } catch (IOException e) {
      return 0;
    }
  }

  /**
   * Reads the start of a frame, whose fields must be in the order of their numbers to be found.
   * Unless it finds another command, the frame may be a holder's.
   */
  static BulkyRequests.Envelope envelopeOf(byte[] frame) {
    CodedInputStream in = CodedInputStream.newInstance(frame);
    String zone = "";
    String session = "";
    int command = 0;
    try {
      if (nextDelimited(in) == Request.ZONE_FIELD_NUMBER) {
        zone = in.readString();
        if (nextDelimited(in) == Request.WRITE_FIELD_NUMBER) {
          var _ = in.readRawVarint32(); // Its length, which may reach beyond what has arrived.
          if (nextDelimited(in) == Write.SESSION_FIELD_NUMBER) {
            session = in.readString();
            command = nextDelimited(in);
          }
        }
      }
    } catch (IOException _) {
      // Decoding will say what is wrong with it.
    }
    boolean isHolders =
        switch (command) {
          case 0,
              Write.COMPLETE_FIELD_NUMBER,
              Write.REQUEUE_FIELD_NUMBER,
              Write.EXTEND_FIELD_NUMBER ->
              true;
          default -> false;
        };
    return new BulkyRequests.Envelope(zone, session, isHolders);
  }

  /** Skips a few numbers, and returns the number of the length-delimited field after them, or 0. */
  private static int nextDelimited(CodedInputStream in) throws IOException {
    int tag = in.readTag();
    for (int i = 0; i < NUMBERS_IN_A_ROW && hasType(tag, WireFormat.WIRETYPE_VARINT); i++) {
      in.skipField(tag);
      tag = in.readTag();
    }
    return hasType(tag, WireFormat.WIRETYPE_LENGTH_DELIMITED)
        ? WireFormat.getTagFieldNumber(tag)
        : 0;
  }

  private static boolean hasType(int tag, int wireType) {
    return tag != 0 && WireFormat.getTagWireType(tag) == wireType;
  }
}
