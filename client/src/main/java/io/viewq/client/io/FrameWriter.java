package io.viewq.client.io;

import com.google.protobuf.CodedOutputStream;
import io.viewq.protocol.Framing;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.WritableByteChannel;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** Writes the preamble and then frames, as many to a write as fit. */
final class FrameWriter {
  private final Queue<Frame> frames = new ArrayDeque<>();
  // What has been encoded but not yet taken by the socket.
  private @Nullable ByteBuffer unwritten =
      ByteBuffer.allocate(Integer.BYTES).putInt(0, Framing.PREAMBLE);

  void add(Frame frame) {
    frames.add(frame);
  }

  int backlog() {
    return frames.size();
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
    while (!frames.isEmpty()) {
      int firstBytes = frames.element().size();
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
    while (!frames.isEmpty() && frames.element().size() <= out.spaceLeft()) {
      frames.remove().writeTo(out);
    }
    return out.getTotalBytesWritten();
  }
}
