package io.viewq.protocol;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class AddressBookTest {
  private final Deque<Runnable> lookUps = new ArrayDeque<>();
  private long nowMillis;
  private InetAddress[] answer = {};
  private final AddressBook book =
      new AddressBook(host -> answer, lookUps::add, () -> MILLISECONDS.toNanos(nowMillis));

  @Test
  void aNameHasOneLookUpAtATimeAndAPauseAfterIt() {
    CompletableFuture<Void> first = book.refresh("a");
    nowMillis += 60_000;
    CompletableFuture<Void> second = book.refresh("a");
    assertThat(lookUps).hasSize(1);

    first.complete(null);
    assertThat(second).isNotDone();
    lookUps.remove().run();
    assertThat(second).isCompleted();

    nowMillis += AddressBook.PAUSE_MILLIS - 1;
    assertThat(book.refresh("a")).isCompleted();
    nowMillis++;
    assertThat(book.refresh("a")).isNotDone();
  }

  @Test
  void aLookUpThatGetsNoThreadFailsAndIsTriedAgain() throws Exception {
    AddressBook starved =
        new AddressBook(
            host -> answer,
            lookUp -> {
              if (nowMillis == 0) {
                throw new OutOfMemoryError("unable to create native thread");
              }
              lookUp.run();
            },
            () -> MILLISECONDS.toNanos(nowMillis));
    answer = new InetAddress[] {ip(1)};
    starved.addFallback("a", ip(9));

    assertThat(starved.refresh("a")).isCompleted();
    assertThat(starved.best("a")).contains(ip(9));

    nowMillis += AddressBook.PAUSE_MILLIS;
    assertThat(starved.refresh("a")).isCompleted();
    assertThat(starved.best("a")).contains(ip(1));
  }

  @Test
  void nobodyWaitsForAnOverdueLookUpOfAKnownName() throws Exception {
    lookUp("a", ip(1));
    assertThat(book.refresh("a")).isNotDone();

    nowMillis += AddressBook.PATIENCE_MILLIS;

    assertThat(book.refresh("a")).isCompleted();
    assertThat(book.best("a")).contains(ip(1));
  }

  @Test
  void aShuffledAnswerLeavesTheOrderOfTriesAlone() throws Exception {
    lookUp("a", ip(1), ip(2), ip(3));
    book.missed("a", ip(1));
    book.missed("a", ip(1));

    lookUp("a", ip(3), ip(1), ip(2));

    assertThat(book.best("a")).contains(ip(2));
  }

  @Test
  void fallbacksServeOnlyUntilTheNameServerAnswers() throws Exception {
    book.addFallback("a", ip(9));
    assertThat(book.best("a")).isEmpty();
    lookUp("a");
    assertThat(book.best("a")).contains(ip(9));

    lookUp("a", ip(1));

    assertThat(book.all("a")).containsExactly(ip(1));
  }

  @Test
  void namesAndFallbacksAreBounded() throws Exception {
    lookUp("a");
    for (int last = 0; last < 100; last++) {
      book.addFallback("a", ip(last));
      assertThat(book.best("a")).isPresent();
    }
    assertThat(book.all("a")).hasSize(AddressBook.MAX_FALLBACKS).contains(ip(99));

    for (int other = 0; other < AddressBook.MAX_NAMES; other++) {
      book.addFallback("host-" + other, ip(1));
    }
    assertThat(book.all("a")).isEmpty();
  }

  private void lookUp(String host, InetAddress... addresses) {
    answer = addresses;
    CompletableFuture<Void> ended = book.refresh(host);
    lookUps.remove().run();
    assertThat(ended).isCompleted();
    nowMillis += AddressBook.PAUSE_MILLIS;
  }

  private static InetAddress ip(int last) throws UnknownHostException {
    return InetAddress.getByAddress(new byte[] {127, 0, 0, (byte) last});
  }
}
