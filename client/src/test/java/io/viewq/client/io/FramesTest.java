package io.viewq.client.io;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.viewq.protocol.Framing;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.Write;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.WritableByteChannel;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class FramesTest {
  /** A socket that takes a random few bytes at a time, straight into a reader. */
  private static final class Trickle implements WritableByteChannel, Connection.Listener {
    final List<Request> arrived = new ArrayList<>();
    final List<Integer> underWay = new ArrayList<>();
    final FrameReader reader = new FrameReader();
    final Random random = new Random(1);

    @Override
    public int write(ByteBuffer source) throws IOException {
      byte[] taken = new byte[Math.min(source.remaining(), random.nextInt(1 << random.nextInt(9)))];
      source.get(taken);
      reader.accept(taken, taken.length, this);
      return taken.length;
    }

    @Override
    public void onFrame(byte[] bytes, int offset, int length) throws IOException {
      arrived.add(Request.parseFrom(Arrays.copyOfRange(bytes, offset, offset + length)));
    }

    @Override
    public void onPartOfFrame(int frameBytes) {
      underWay.add(frameBytes);
    }

    @Override
    public boolean isOpen() {
      return true;
    }

    @Override
    public void close() {}

    @Override
    public void onSignOfLife() {}

    @Override
    public void onTlsRefused(String cause) {}

    @Override
    public void onLost(String cause) {}
  }

  private final Trickle socket = new Trickle();

  @Test
  void messagesSurviveAnySplit() throws IOException {
    FrameWriter writer = new FrameWriter();
    List<Request> sent = new ArrayList<>();
    for (int length = 0; length < 300; length++) {
      Request request = Request.newBuilder().setZone("z".repeat(length)).build();
      writer.add(new Frame(request).withId(length));
      sent.add(request.toBuilder().setId(length).build());
    }
    byte[] scratch = new byte[128];
    while (!writer.writeTo(socket, scratch)) {
      Arrays.fill(scratch, (byte) 0);
    }
    assertThat(socket.arrived).isEqualTo(sent);
  }

  @Test
  void aPlainWriteIsEncodedAsProtobufWouldWhateverItsCommand() throws IOException {
    FrameWriter writer = new FrameWriter();
    List<Request> sent = new ArrayList<>();
    for (Write.CommandCase command :
        EnumSet.complementOf(EnumSet.of(Write.CommandCase.COMMAND_NOT_SET))) {
      // The first field of every command is a text.
      byte[] write = {(byte) (command.getNumber() << 3 | 2), 3, 1 << 3 | 2, 1, 'x'};
      int count = sent.size();
      Request request =
          Request.newBuilder()
              .setZone("é".repeat(1 + 20 * count))
              .setWrite(
                  Write.parseFrom(write).toBuilder()
                      .setSession("s".repeat(1 + 20 * count))
                      .setSeq(1L << (7 * count))
                      .setWaitMs(count - 1))
              .build();
      Frame frame = Frame.ofPlainWrite(request);
      assertThat(frame.requestBytes()).isEqualTo(request.getSerializedSize());
      writer.add(frame);
      sent.add(request);
    }

    byte[] scratch = new byte[1_024];
    while (!writer.writeTo(socket, scratch)) {}

    assertThat(socket.arrived).isEqualTo(sent).hasSize(10);
  }

  @Test
  void bytesThatCannotBeDecryptedYetCountOnlyForAFrameThatHasBegun() throws IOException {
    byte[] whole = ByteBuffer.allocate(8).putInt(Framing.PREAMBLE).putInt(0).array();
    socket.reader.accept(whole, whole.length, socket);
    socket.reader.noteHiddenBytes(socket);
    assertThat(socket.underWay).isEmpty();

    byte[] start = ByteBuffer.allocate(100).putInt(50_000).array();
    socket.reader.accept(start, start.length, socket);
    socket.reader.noteHiddenBytes(socket);

    assertThat(socket.underWay).containsExactly(50_000, 50_000);
  }

  @Test
  void anAbsurdLengthIsRefused() {
    byte[] bytes = ByteBuffer.allocate(8).putInt(Framing.PREAMBLE).putInt(-1).array();
    assertThatThrownBy(() -> socket.reader.accept(bytes, bytes.length, socket))
        .hasMessage("sent a frame of 4294967295 bytes");
  }
}
