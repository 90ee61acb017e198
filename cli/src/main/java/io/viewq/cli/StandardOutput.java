package io.viewq.cli;

import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Set;

/** The process's standard output. Unlike {@code System.out}, it remembers why a write failed. */
final class StandardOutput extends OutputStream {
  /** Java gives no error number. The launcher sets the locale, so these are not translated. */
  private static final Set<String> READER_LEFT = Set.of("Broken pipe", "Connection reset by peer");

  private final OutputStream out = new FileOutputStream(FileDescriptor.out);
  private volatile boolean hasReaderLeft;

  /** Whether the output is a pipe whose reader has stopped reading, as {@code head} does. */
  boolean hasReaderLeft() {
    return hasReaderLeft;
  }

  @Override
  public void write(int octet) throws IOException {
    write(new byte[] {(byte) octet}, 0, 1);
  }

  @Override
  public void write(byte[] bytes, int offset, int length) throws IOException {
    try {
      out.write(bytes, offset, length);
    } catch (IOException e) {
      hasReaderLeft = READER_LEFT.contains(String.valueOf(e.getMessage()));
      throw e;
    }
  }
}
