package io.viewq.admin.backup;

import io.viewq.group.message.Message;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.zip.Deflater;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/** One group's part of a backup: a gzip stream of its snapshot's chunks, each after its length. */
final class GroupFile implements Closeable {
  private static final int BUFFER_BYTES = 64 << 10;

  private final DataOutputStream out;

  /** Begins the file anew. */
  GroupFile(Path directory, int group) throws IOException {
    out =
        new DataOutputStream(
            new QuickGzip(Files.newOutputStream(directory.resolve(nameOf(group)))));
  }

  static String nameOf(int group) {
    return String.format(Locale.ROOT, "group-%04d.gz", group);
  }

  static void read(Path file, Consumer<byte[]> chunks) throws IOException {
    try (DataInputStream in =
        new DataInputStream(new GZIPInputStream(Files.newInputStream(file), BUFFER_BYTES))) {
      for (int length = in.readInt(); length != 0; length = in.readInt()) {
        if (length < 0 || length > Message.MAX_BYTES) {
          throw new IOException(file + " is not part of a viewq backup");
        }
        chunks.accept(in.readNBytes(length));
      }
    }
  }

  /** The last chunk is an empty one. */
  void add(byte[] chunk) throws IOException {
    out.writeInt(chunk.length);
    out.write(chunk);
  }

  @Override
  public void close() throws IOException {
    out.close();
  }

  private static final class QuickGzip extends GZIPOutputStream {
    QuickGzip(OutputStream out) throws IOException {
      super(out, BUFFER_BYTES);
      def.setLevel(Deflater.BEST_SPEED);
    }
  }
}
