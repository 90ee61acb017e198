package io.viewq.lab.check;

import java.util.concurrent.atomic.AtomicReference;

/** Compares each of a zone's claims with the latest so far: tokens must rise with positions. */
final class TokenOrder {
  private record Claim(long position, long token) {}

  private final AtomicReference<Claim> latest = new AtomicReference<>(new Claim(0, Long.MIN_VALUE));

  /** Returns false, and forgets the claim, if it is out of order. */
  boolean claimed(long position, long token) {
    while (true) {
      Claim seen = latest.get();
      if (position <= seen.position()) {
        return position < seen.position() && token < seen.token();
      }
      if (token <= seen.token()) {
        return false;
      }
      if (latest.compareAndSet(seen, new Claim(position, token))) {
        return true;
      }
    }
  }
}
