package io.viewq.api.http;

import static io.viewq.state.validation.InvalidRequestException.invalid;
import static io.viewq.state.validation.InvalidRequestException.tooLarge;
import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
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
import io.viewq.protocol.Limits;
import io.viewq.state.validation.InvalidRequestException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Assembles whole requests with Netty's decoder. It is called rather than put in the pipeline,
 * where it would decode all that has arrived, whether or not there is room for it.
 *
 * <p>The decoder keeps a buffer of up to twice the longest line that it has met, be that a header,
 * a trailer or a chunk's size. So a connection keeps no reader between requests.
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
  private final IntPredicate isWanted;
  private final List<Object> parts = new ArrayList<>(2);
  private @Nullable HttpRequest head;

  /** Lies outside the heap, so that bodies that are refused leave the collector nothing to do. */
  private ByteBuf body = Unpooled.EMPTY_BUFFER;

  private int heldBytes;
  private int headBytes;
  private int headerCount;

  /**
   * Makes a reader.
   *
   * @param inviteBody runs when a client waits for leave to send an acceptable body
   * @param isWanted says whether a body of that size, which has just arrived, should be kept
   */
  RequestReader(Runnable inviteBody, IntPredicate isWanted) {
    super(CONFIG);
    this.isWanted = isWanted;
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
    int lineBytes = heldBytes - body.readableBytes() - headerCount * BYTES_PER_HEADER;
    return heldBytes + body.writableBytes() + 2 * Math.min(lineBytes, HEADER_BYTES);
  }

  /** Returns the unfinished request's line and headers, if they have all come. */
  @Nullable HttpRequest head() {
    return head;
  }

  /** Returns about how much memory the last request's line and headers take. */
  int headBytes() {
    return headBytes;
  }

  void forget() {
    head = null;
    body.release();
    body = Unpooled.EMPTY_BUFFER;
    heldBytes = 0;
    headerCount = 0;
  }

  @Override
  protected AsciiString splitHeaderName(byte[] line, int start, int length) {
    heldBytes += BYTES_PER_HEADER;
    headerCount++;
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
      if (part instanceof LastHttpContent last) {
        return end(last.content());
      }
      if (part instanceof HttpContent content) {
        append(content.content());
      }
    }
    // Tiny chunks can take far more bytes than the body that they carry.
    checkSize(heldBytes / 2);
    return null;
  }

  private void begin(HttpRequest request) throws InvalidRequestException {
    checkSize(HttpUtil.getContentLength(request, 0L));
    head = request;
    headBytes = heldBytes;
    if (HttpUtil.is100ContinueExpected(request)) {
      inviteBody.run();
    }
  }

  private void append(ByteBuf content) throws InvalidRequestException {
    checkSize(body.readableBytes() + (long) content.readableBytes());
    if (body.capacity() == 0) {
      body = ByteBufAllocator.DEFAULT.directBuffer(Math.max(1, content.readableBytes()));
    }
    body.writeBytes(content);
  }

  private Received end(ByteBuf lastContent) throws InvalidRequestException {
    ByteBuf whole = lastContent;
    if (body.isReadable()) {
      append(lastContent);
      whole = body;
    }
    checkSize(whole.readableBytes());
    Received received =
        isWanted.test(whole.readableBytes())
            ? new Received(requireNonNull(head), ByteBufUtil.getBytes(whole))
            : Received.discarded(requireNonNull(head));
    forget();
    return received;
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
