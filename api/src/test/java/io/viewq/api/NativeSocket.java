package io.viewq.api;

import io.viewq.protocol.wire.Claim;
import io.viewq.protocol.wire.DescribeCluster;
import io.viewq.protocol.wire.GetTask;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.Write;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;

/** A blocking client of the native protocol. */
final class NativeSocket implements AutoCloseable {
  final DataInputStream in;
  final DataOutputStream out;
  private final Socket socket;

  NativeSocket(Socket socket) throws IOException {
    this.socket = socket;
    this.in = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
    this.out = new DataOutputStream(socket.getOutputStream());
  }

  static Request.Builder read(long id) {
    return Request.newBuilder()
        .setId(id)
        .setZone("z")
        .setGetTask(GetTask.newBuilder().setTask("a"));
  }

  static Request.Builder waitingClaim(long id) {
    Write.Builder write = Write.newBuilder().setSession("s").setSeq(id).setWaitMs(60_000);
    return Request.newBuilder()
        .setId(id)
        .setZone("z")
        .setWrite(write.setClaim(Claim.newBuilder().addQueues("pick")));
  }

  static Request.Builder ping(long id) {
    return Request.newBuilder().setId(id).setDescribeCluster(DescribeCluster.getDefaultInstance());
  }

  static byte[] frame(byte[] message) {
    return ByteBuffer.allocate(Integer.BYTES + message.length)
        .putInt(message.length)
        .put(message)
        .array();
  }

  NativeSocket send(Request.Builder request) throws IOException {
    out.write(frame(request.build().toByteArray()));
    return this;
  }

  Reply receive() throws IOException {
    return Reply.parseFrom(in.readNBytes(in.readInt()));
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }
}
