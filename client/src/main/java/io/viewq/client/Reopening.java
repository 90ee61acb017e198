package io.viewq.client;

import io.viewq.protocol.wire.Request;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The opening of a session in place of one that has expired. */
final class Reopening implements Supplier<Request> {
  private static final Pattern GENERATION = Pattern.compile("[0-9]+$");

  private final Request request;
  private final long expiredGeneration;

  Reopening(Request request, String expiredId) {
    Matcher generation = GENERATION.matcher(expiredId);
    this.request = request;
    this.expiredGeneration =
        generation.find() ? Long.parseLong(generation.group()) : Long.MAX_VALUE;
  }

  @Override
  public Request get() {
    return request;
  }

  /** A newer session is a successor's. An older one has been brought back by a recovery. */
  boolean mayReplace(long generation) {
    return generation <= expiredGeneration;
  }
}
