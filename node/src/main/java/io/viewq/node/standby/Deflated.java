package io.viewq.node.standby;

import io.viewq.group.Decoder;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.zip.Deflater;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.Inflater;
import java.util.zip.InflaterInputStream;

/** The compression of what crosses an uplink or goes to the spool. It includes a checksum. */
final class Deflated {
  /** More than any message or block of the spool. */
  private static final int MAX_BYTES = 16 << 20;

  private static final int BUFFER_BYTES = 16 << 10;

  private Deflated() {}

  /** It runs on nodes that serve clients, so speed counts for more than the last few percent. */
  static byte[] pack(byte[] bytes) {
    ByteArrayOutputStream packed = new ByteArrayOutputStream(bytes.length / 2);
    try (Deflater deflater = new Deflater(Deflater.BEST_SPEED);
        OutputStream out = new DeflaterOutputStream(packed, deflater, BUFFER_BYTES)) {
      out.write(bytes);
    } catch (IOException e) {
      throw new UncheckedIOException("memory cannot fail", e);
    }
    return packed.toByteArray();
  }

  /** Throws an {@link IllegalArgumentException} if they are damaged. */
  static byte[] unpack(byte[] packed) {
    try (Inflater inflater = new Inflater();
        InputStream in =
            new InflaterInputStream(new ByteArrayInputStream(packed), inflater, BUFFER_BYTES)) {
      byte[] bytes = in.readNBytes(MAX_BYTES);
      Decoder.require(in.read() < 0, "a compressed block is too large");
      return bytes;
    } catch (IOException e) {
      throw new IllegalArgumentException("a compressed block is damaged", e);
    }
  }
}
