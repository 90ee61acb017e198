package io.viewq.client;

import io.viewq.protocol.wire.Event;
import io.viewq.protocol.wire.EventPage;
import io.viewq.protocol.wire.ReadEvents;
import java.util.Collections;
import java.util.Iterator;
import java.util.function.Function;

/**
 * Each event after a cursor, once and in its zone's order. An iterator never ends, and its {@code
 * next} blocks as {@link Call#run} does. After an exception it can be used again, and misses
 * nothing. After an {@link EventsExpiredException}, follow that one's cursor instead.
 */
public final class EventFeed implements Iterable<Event> {
  private static final int WAIT_MILLIS = 50_000;

  private final ReadEvents first;
  private final Function<ReadEvents, Call<EventPage>> read;

  EventFeed(ReadEvents from, Function<ReadEvents, Call<EventPage>> read) {
    // It does not wait, since each new copy of a read after "now" would begin later.
    this.first = from.toBuilder().clearWaitMs().build();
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
      EventPage page = read.apply(request).run();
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
