package io.viewq.dispatch.validation;

import io.viewq.protocol.wire.Request;

/**
 * A request that is within every limit of the API, so that delivering it cannot fail.
 *
 * @param fingerprint for a write, a hash of its command's meaning; otherwise 0
 */
public record ValidRequest(Request request, long fingerprint) {
  /** Checks a request. Any thread may call this. */
  public static ValidRequest of(Request request) throws InvalidRequestException {
    throw new UnsupportedOperationException();
  }
}
