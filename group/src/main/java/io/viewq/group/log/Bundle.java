package io.viewq.group.log;

import io.viewq.group.Decoder;
import io.viewq.group.Encoder;
import io.viewq.group.NodeId;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Predicate;

/**
 * Consecutive messages from one sender. The protocol orders, resends and delivers whole bundles, so
 * under load its cost per message is little more than copying.
 *
 * @param sender drawn at random by each process, so that a restarted one can count from 1 again
 * @param number counts the sender's bundles from 1
 */
public record Bundle(NodeId node, long sender, long number, ByteBuffer packed) {
  public static Bundle of(NodeId node, long sender, long number, List<byte[]> messages, int bytes) {
    Encoder packed = new Encoder(bytes + 4 * messages.size() + 16).list(messages, Encoder::bytes);
    return new Bundle(node, sender, number, packed.toBuffer());
  }

  public List<ByteBuffer> messages() {
    Decoder in = new Decoder(packed);
    return in.end(in.list(Decoder::slice));
  }

  public boolean allMatch(Predicate<ByteBuffer> test) {
    for (ByteBuffer message : messages()) {
      if (!test.test(message)) {
        return false;
      }
    }
    return true;
  }

  public int size() {
    return packed.remaining();
  }

  public Encoder writeTo(Encoder out) {
    return out.node(node).number(sender).number(number).bytes(packed);
  }

  /** The result shares the decoder's input. */
  public static Bundle readFrom(Decoder in) {
    return new Bundle(in.node(), in.number(), in.number(), in.slice());
  }
}
