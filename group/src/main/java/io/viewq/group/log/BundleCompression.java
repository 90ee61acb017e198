package io.viewq.group.log;

import io.airlift.compress.v3.MalformedInputException;
import io.airlift.compress.v3.lz4.Lz4JavaCompressor;
import io.airlift.compress.v3.lz4.Lz4JavaDecompressor;
import io.viewq.group.Decoder;
import io.viewq.group.Encoder;
import java.nio.ByteBuffer;

/**
 * The compressed form of a bundle's packed messages: a 0, which no count of messages can be, their
 * plain size, and an LZ4 block. One sender compresses what every replica then receives and syncs.
 */
final class BundleCompression {
  /** A smaller bundle has too few messages to repeat each other. */
  private static final int LEAST_BYTES = 512;

  /** Bounds what a few bytes from a peer can make a replica allocate. */
  private static final int MOST_BYTES = 1 << 20;

  private static final byte MARK = 0;

  /** Each has a table that is too large to make for every bundle. */
  private static final ThreadLocal<Lz4JavaCompressor> COMPRESSORS =
      ThreadLocal.withInitial(Lz4JavaCompressor::new);

  private static final Lz4JavaDecompressor DECOMPRESSOR = new Lz4JavaDecompressor();

  private BundleCompression() {}

  /** Returns the plain form itself, unless the compressed one is worth every replica's reading. */
  static ByteBuffer compress(ByteBuffer plain) {
    int plainBytes = plain.remaining();
    if (plainBytes < LEAST_BYTES || plainBytes > MOST_BYTES) {
      return plain;
    }
    Lz4JavaCompressor lz4 = COMPRESSORS.get();
    byte[] block = new byte[lz4.maxCompressedLength(plainBytes)];
    int blockBytes =
        lz4.compress(
            plain.array(),
            plain.arrayOffset() + plain.position(),
            plainBytes,
            block,
            0,
            block.length);
    if (blockBytes > plainBytes - plainBytes / 8) {
      return plain;
    }
    Encoder out = new Encoder(blockBytes + 16).number(MARK).number(plainBytes);
    return out.bytes(ByteBuffer.wrap(block, 0, blockBytes)).toBuffer();
  }

  /** Takes either form. */
  static int plainBytes(ByteBuffer packed) {
    return isCompressed(packed) ? readSize(new Decoder(packed)) : packed.remaining();
  }

  /** Takes either form, and throws {@link IllegalArgumentException} if it is malformed. */
  static ByteBuffer plain(ByteBuffer packed) {
    if (!isCompressed(packed)) {
      return packed;
    }
    Decoder in = new Decoder(packed);
    byte[] plain = new byte[readSize(in)];
    ByteBuffer block = in.end(in.slice());
    try {
      int bytes =
          DECOMPRESSOR.decompress(
              block.array(),
              block.arrayOffset() + block.position(),
              block.remaining(),
              plain,
              0,
              plain.length);
      Decoder.require(bytes == plain.length, "a compressed bundle is too short");
    } catch (MalformedInputException e) {
      throw new IllegalArgumentException("a compressed bundle is malformed", e);
    }
    return ByteBuffer.wrap(plain);
  }

  private static boolean isCompressed(ByteBuffer packed) {
    return packed.remaining() > 1 && packed.get(packed.position()) == MARK;
  }

  private static int readSize(Decoder in) {
    var _ = in.upTo(MARK);
    return in.upTo(MOST_BYTES);
  }
}
