package io.viewq.client;

import io.viewq.protocol.wire.Event;
import io.viewq.protocol.wire.EventPage;
import io.viewq.protocol.wire.ReadEvents;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Each event after a cursor, once and in its zone's order. An iterator never ends, and its {@code
 * next} blocks as {@link Call#run} does. After an exception it can be used again, and misses
 * nothing. After an {@link EventsExpiredException}, follow that one's cursor instead.
 *
 * <p>A feed from {@code "now"} takes its place as it is made, and blocks for that in the same way.
 */
public final class EventFeed implements Iterable<Event> {
  private static final int WAIT_MILLIS = 50_000;

  private final ReadEvents first;

  /** The answer to that, if it is from now. */
  private final @Nullable EventPage present;

  private final Function<ReadEvents, Call<EventPage>> read;

  EventFeed(ReadEvents from, Function<ReadEvents, Call<EventPage>> read) {
    // It does not wait, so a reader of pages has a cursor to save at once.
    ReadEvents prompt = from.toBuilder().clearWaitMs().build();
    this.first = prompt;
    this.present = from.getAfter().equals("now") ? read.apply(prompt).run() : null;
    this.read = read;
  }

  /** Returns the same as pages, for a reader that saves their cursors. A page may be empty. */
  public Iterable<EventPage> pages() {
    return () -> new Reader<>(Collections::singletonList);
  }

  @Override
  public Iterator<Event> iterator() {
    return new Reader<>(EventPage::getEventsList);
  }

  /** Threads that share it each read for themselves, so that an interrupt reaches them. */
  private final class Reader<T> implements Iterator<T> {
    private final Function<EventPage, List<T>> itemsOf;
    private Iterator<T> ofPage = Collections.emptyIterator();
    private ReadEvents request = first;

    Reader(Function<EventPage, List<T>> itemsOf) {
      this.itemsOf = itemsOf;
    }

    @Override
    public boolean hasNext() {
      return true;
    }

    @Override
    public T next() {
      while (true) {
        ReadEvents asked;
        synchronized (this) {
          if (ofPage.hasNext()) {
            return ofPage.next();
          }
          asked = request;
        }
        offer(asked, present != null && asked.equals(first) ? present : read.apply(asked).run());
      }
    }

    /** Only the first answer for a cursor counts. */
    private synchronized void offer(ReadEvents asked, EventPage page) {
      if (request.equals(asked) && !ofPage.hasNext()) {
        request = asked.toBuilder().setAfter(page.getNext()).setWaitMs(WAIT_MILLIS).build();
        ofPage = itemsOf.apply(page).iterator();
      }
    }
  }
}
