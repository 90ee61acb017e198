package io.viewq.api.binary;

import com.google.protobuf.CodedOutputStream;
import io.netty.buffer.ByteBuf;
import io.viewq.protocol.EncodedEvents;
import io.viewq.protocol.wire.Reply;
import java.io.IOException;
import java.io.UncheckedIOException;

/**
 * A reply with the two fields that its connection adds. Protobuf takes fields in any order, so they
 * are appended, which spares a copy of the message.
 */
record ReplyFrame(long id, int sequencer, Reply reply) {
  int size() {
    return Integer.BYTES + messageSize();
  }

  /** Writes to a buffer that has an array, and room for {@link #size} bytes. */
  void writeTo(ByteBuf buffer) {
    int size = messageSize();
    buffer.writeInt(size);
    CodedOutputStream out =
        CodedOutputStream.newInstance(
            buffer.array(), buffer.arrayOffset() + buffer.writerIndex(), size);
    try {
      EncodedEvents.write(reply, out);
      out.writeUInt64(Reply.ID_FIELD_NUMBER, id);
      out.writeUInt32(Reply.SEQUENCER_FIELD_NUMBER, sequencer);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    buffer.writerIndex(buffer.writerIndex() + size);
  }

  private int messageSize() {
    return reply.getSerializedSize()
        + CodedOutputStream.computeUInt64Size(Reply.ID_FIELD_NUMBER, id)
        + CodedOutputStream.computeUInt32Size(Reply.SEQUENCER_FIELD_NUMBER, sequencer);
  }
}
