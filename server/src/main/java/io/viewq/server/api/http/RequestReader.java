package io.viewq.server.api.http;

import static io.viewq.dispatch.validation.InvalidRequestException.invalid;
import static io.viewq.dispatch.validation.InvalidRequestException.tooLarge;
import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.codec.TooLongFrameException;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.util.AsciiString;
import io.netty.util.ReferenceCountUtil;
import io.viewq.dispatch.validation.InvalidRequestException;
import io.viewq.protocol.Limits;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Assembles whole requests with Netty's decoder. It is called rather than put in the pipeline,
 * where it would decode all that has arrived, whether or not there is room for it.
 */
final class RequestReader extends HttpRequestDecoder {
  private static final int LINE_BYTES = 8 << 10;
  private static final int HEADER_BYTES = 16 << 10;

  /** About what a header takes on the heap, beyond its text. */
  private static final int BYTES_PER_HEADER = 128;

  private static final HttpDecoderConfig CONFIG =
      new HttpDecoderConfig()
          .setMaxInitialLineLength(LINE_BYTES)
          .setMaxHeaderSize(HEADER_BYTES)
          .setMaxChunkSize(Limits.REQUEST_BYTES);

  private final Runnable inviteBody;
  private final List<Object> parts = new ArrayList<>(2);
  private @Nullable HttpRequest head;
  private @Nullable ByteArrayOutputStream body;
  private int heldBytes;

  /** Runs {@code inviteBody} when a client waits for leave to send an acceptable body. */
  RequestReader(Runnable inviteBody) {
    super(CONFIG);
    this.inviteBody = inviteBody;
  }

  /**
   * Consumes input up to the end of one request, and returns null if it ends before that. After an
   * exception, the rest of the input has no meaning.
   */
  @Nullable Received read(ByteBuf input) throws InvalidRequestException {
    while (input.isReadable()) {
      int start = input.readerIndex();
      try {
        decodeSome(input);
        heldBytes += input.readerIndex() - start;
        Received received = assemble();
        if (received != null || (input.readerIndex() == start && parts.isEmpty())) {
          return received;
        }
      } catch (InvalidRequestException e) {
        forget();
        throw e;
      } finally {
        parts.forEach(ReferenceCountUtil::release);
        parts.clear();
      }
    }
    return null;
  }

  /** Returns about how much memory the unfinished request takes; 0 only if there is none. */
  int heldBytes() {
    return heldBytes;
  }

  void forget() {
    head = null;
    body = null;
    heldBytes = 0;
  }

  @Override
  protected AsciiString splitHeaderName(byte[] line, int start, int length) {
    heldBytes += BYTES_PER_HEADER;
    return super.splitHeaderName(line, start, length);
  }

  private void decodeSome(ByteBuf input) {
    try {
      decode(null, input, parts);
    } catch (Exception e) {
      // Bad input is not thrown, but reported in the parts.
      throw new DecoderException(e);
    }
  }

  private @Nullable Received assemble() throws InvalidRequestException {
    for (Object part : parts) {
      checkDecoded((HttpObject) part);
      if (part instanceof HttpRequest request) {
        begin(request);
      }
      if (part instanceof HttpContent content) {
        append(content.content());
      }
      if (part instanceof LastHttpContent) {
        Received received = new Received(requireNonNull(head), requireNonNull(body).toByteArray());
        forget();
        return received;
      }
    }
    // Tiny chunks can take far more bytes than the body that they carry.
    checkSize(heldBytes / 2);
    return null;
  }

  private void begin(HttpRequest request) throws InvalidRequestException {
    checkSize(HttpUtil.getContentLength(request, 0L));
    head = request;
    body = new ByteArrayOutputStream(0);
    if (HttpUtil.is100ContinueExpected(request)) {
      inviteBody.run();
    }
  }

  private void append(ByteBuf content) throws InvalidRequestException {
    ByteArrayOutputStream bytes = requireNonNull(body);
    checkSize(bytes.size() + (long) content.readableBytes());
    bytes.writeBytes(ByteBufUtil.getBytes(content));
  }

  private static void checkDecoded(HttpObject part) throws InvalidRequestException {
    Throwable cause = part.decoderResult().cause();
    if (cause instanceof TooLongFrameException) {
      throw tooLarge(
          "The request line is over %s bytes, or the headers over %s. Shorten them."
              .formatted(LINE_BYTES, HEADER_BYTES));
    }
    if (cause != null) {
      throw invalid("This is not a valid HTTP/1.1 request: " + Errors.excerpt(cause.getMessage()));
    }
  }

  private static void checkSize(long bodyBytes) throws InvalidRequestException {
    if (bodyBytes > Limits.REQUEST_BYTES) {
      throw tooLarge(
          "The body is over " + Limits.REQUEST_BYTES + " bytes. Split it over more requests.");
    }
  }
}
