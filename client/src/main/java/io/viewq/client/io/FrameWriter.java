package io.viewq.client.io;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.MessageLite;
import io.viewq.protocol.Framing;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.WritableByteChannel;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** Writes the preamble and then messages as frames, as many to a write as fit. */
final class FrameWriter {
  private final Queue<MessageLite> messages = new ArrayDeque<>();
  // What has been encoded but not yet taken by the socket.
  private @Nullable ByteBuffer unwritten =
      ByteBuffer.allocate(Integer.BYTES).putInt(0, Framing.PREAMBLE);

  void add(MessageLite message) {
    messages.add(message);
  }

  int backlog() {
    return messages.size();
  }

  /** Returns whether everything was written. Keeps no reference to {@code scratch}. */
  boolean writeTo(WritableByteChannel channel, byte[] scratch) throws IOException {
    if (unwritten != null) {
      channel.write(unwritten);
      if (unwritten.hasRemaining()) {
        return false;
      }
      unwritten = null;
    }
    while (!messages.isEmpty()) {
      int firstBytes = frameBytes(messages.element());
      byte[] bytes = firstBytes <= scratch.length ? scratch : new byte[firstBytes];
      ByteBuffer batch = ByteBuffer.wrap(bytes, 0, encodeInto(bytes));
      channel.write(batch);
      if (batch.hasRemaining()) {
        unwritten = ByteBuffer.wrap(Arrays.copyOfRange(bytes, batch.position(), batch.limit()));
        return false;
      }
    }
    return true;
  }

  private int encodeInto(byte[] bytes) throws IOException {
    CodedOutputStream out = CodedOutputStream.newInstance(bytes);
    while (!messages.isEmpty() && frameBytes(messages.element()) <= out.spaceLeft()) {
      MessageLite message = messages.remove();
      // Lengths are big-endian, unlike protobuf's own integers.
      out.writeFixed32NoTag(Integer.reverseBytes(message.getSerializedSize()));
      message.writeTo(out);
    }
    return out.getTotalBytesWritten();
  }

  private static int frameBytes(MessageLite message) {
    return Integer.BYTES + message.getSerializedSize();
  }
}
