package io.viewq.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;

/** A command's standard output, which knows whether it has been given anything. */
final class ResultWriter extends Writer {
  private final PrintWriter out;
  private volatile boolean isEmpty = true;

  ResultWriter(PrintWriter out) {
    this.out = out;
  }

  boolean isEmpty() {
    return isEmpty;
  }

  @Override
  public void write(char[] text, int offset, int length) {
    if (length > 0) {
      isEmpty = false;
    }
    out.write(text, offset, length);
  }

  @Override
  public void flush() throws IOException {
    if (out.checkError()) {
      throw new IOException("standard output cannot be written");
    }
  }

  @Override
  public void close() throws IOException {
    flush();
  }
}
