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
 * @param packed the messages, perhaps {@linkplain #compressed compressed}
 */
public record Bundle(NodeId node, long sender, long number, ByteBuffer packed) {
  public static Bundle of(NodeId node, long sender, long number, List<byte[]> messages, int bytes) {
    Encoder packed = new Encoder(bytes + 4 * messages.size() + 16).list(messages, Encoder::bytes);
    return new Bundle(node, sender, number, packed.toBuffer());
  }

  /** Returns a bundle of the same messages, which may take fewer bytes to send and store. */
  public Bundle compressed() {
    return new Bundle(node, sender, number, BundleCompression.compress(packed));
  }

  public List<ByteBuffer> messages() {
    Decoder in = new Decoder(BundleCompression.plain(packed));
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

  /** Returns the size of its messages, which is what they take once they are delivered. */
  public int size() {
    return BundleCompression.plainBytes(packed);
  }

  public Encoder writeTo(Encoder out) {
    return out.node(node).number(sender).number(number).bytes(packed);
  }

  /** The result shares the decoder's input. */
  public static Bundle readFrom(Decoder in) {
    Bundle bundle = new Bundle(in.node(), in.number(), in.number(), in.slice());
    Decoder.require(bundle.size() > 0, "a bundle is empty");
    return bundle;
  }
}
