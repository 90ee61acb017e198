package io.viewq.importer;

import static io.viewq.admin.CommandException.usage;
import static io.viewq.state.validation.InvalidRequestException.invalid;

import io.viewq.protocol.Limits;
import io.viewq.state.validation.InvalidRequestException;
import java.io.BufferedReader;
import java.io.FilterReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.PushbackReader;
import java.io.Reader;
import java.nio.charset.Charset;
import java.nio.charset.CodingErrorAction;
import java.util.List;

/** A file's characters, without byte-order marks, and with a bound on the length of a line. */
public final class Text extends FilterReader {
  private static final char BYTE_ORDER_MARK = '\uFEFF';

  /** Stands for bytes that do not decode. A decoder that threw could not tell their line. */
  private static final String UNDECODABLE = "\uFFFF";

  /** What windows-1252 makes of UTF-8's mark. */
  private static final String MISREAD_MARK = "ï»¿";

  /** Some Windows tools end a file with this. */
  private static final char END_OF_FILE = 0x1A;

  private final PushbackReader decoded;
  private long lineLength;

  private Text(PushbackReader decoded) {
    super(decoded);
    this.decoded = decoded;
  }

  public static BufferedReader of(InputStream bytes, Charset encoding) throws IOException {
    Reader decoded =
        new InputStreamReader(
            bytes,
            encoding
                .newDecoder()
                .onMalformedInput(CodingErrorAction.REPLACE)
                .onUnmappableCharacter(CodingErrorAction.REPLACE)
                .replaceWith(UNDECODABLE));
    return new BufferedReader(new Text(new PushbackReader(decoded)), 1 << 16);
  }

  /** UTF-16 without its mark is valid UTF-8, but for the zeros. */
  static void checkDecoded(List<String> cells) throws InvalidRequestException {
    for (String cell : cells) {
      if (cell.contains(UNDECODABLE) || cell.indexOf(0) >= 0 || cell.startsWith(MISREAD_MARK)) {
        throw invalid(
            "It is not in the expected encoding, or has a NUL. Save the file as UTF-8, or give --encoding, such as windows-1252 or UTF-16.");
      }
    }
  }

  /** Joined files have a mark each, which would turn a repeated header into a task. */
  @Override
  public int read(char[] buffer, int offset, int length) throws IOException {
    int count = super.read(buffer, offset, length);
    if (count > 0 && buffer[offset + count - 1] == END_OF_FILE && isAtEnd()) {
      count--;
    }
    int end = offset;
    for (int at = offset; at < offset + count; at++) {
      char next = buffer[at];
      if ((next != BYTE_ORDER_MARK && next != END_OF_FILE) || lineLength > 0) {
        buffer[end++] = next;
        lineLength = next == '\n' || next == '\r' ? 0 : lineLength + 1;
      }
    }
    if (lineLength > Limits.REQUEST_BYTES) {
      throw usage(
          "a line has over %d characters; give each task a line of its own"
              .formatted(Limits.REQUEST_BYTES));
    }
    return count < 0 ? count : end - offset;
  }

  private boolean isAtEnd() throws IOException {
    int next = decoded.read();
    if (next >= 0) {
      decoded.unread(next);
    }
    return next < 0;
  }
}
