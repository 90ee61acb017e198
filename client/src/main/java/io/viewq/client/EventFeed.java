package io.viewq.client;

import io.viewq.protocol.wire.Event;
import io.viewq.protocol.wire.EventPage;
import io.viewq.protocol.wire.ReadEvents;
import java.util.Collections;
import java.util.Iterator;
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
    return Pages::new;
  }

  @Override
  public Iterator<Event> iterator() {
    return new Events();
  }

  private abstract static class Endless<T> implements Iterator<T> {
    @Override
    public final boolean hasNext() {
      return true;
    }
  }

  private final class Pages extends Endless<EventPage> {
    private ReadEvents request = first;

    @Override
    public EventPage next() {
      EventPage page =
          present != null && request.equals(first) ? present : read.apply(request).run();
      request = request.toBuilder().setAfter(page.getNext()).setWaitMs(WAIT_MILLIS).build();
      return page;
    }
  }

  private final class Events extends Endless<Event> {
    private final Pages pages = new Pages();
    private Iterator<Event> ofPage = Collections.emptyIterator();

    @Override
    public Event next() {
      while (!ofPage.hasNext()) {
        ofPage = pages.next().getEventsList().iterator();
      }
      return ofPage.next();
    }
  }
}
