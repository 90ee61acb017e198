package io.viewq.lab.history;

import io.viewq.lab.history.Entry.Exchange;
import io.viewq.lab.history.Entry.Setup;
import io.viewq.protocol.ZoneTable;
import io.viewq.protocol.wire.Event;
import io.viewq.protocol.wire.EventPage;
import io.viewq.protocol.wire.Reply;
import java.io.BufferedOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/** Writes a {@link History}, and keeps its clock. Any thread may use it. */
public final class Recorder implements AutoCloseable {
  private final long startNanos = System.nanoTime();
  private final DataOutputStream out;
  private final ZoneTable zones;

  public Recorder(Path file, Setup setup) throws IOException {
    out =
        new DataOutputStream(
            new BufferedOutputStream(Files.newOutputStream(file), History.BUFFER_BYTES));
    zones = setup.zones();
    out.writeLong(History.FORMAT);
    add(setup);
  }

  public long nowNanos() {
    return System.nanoTime() - startNanos;
  }

  public void add(Entry entry) {
    try {
      if (entry instanceof Exchange exchange) {
        for (Exchange part : byZone(exchange)) {
          append(zones.groupOf(part.request().getZone()), History.encode(part));
        }
      } else {
        append(-1 - History.NOTES.indexOf(entry.getClass()), History.JSON.writeValueAsBytes(entry));
      }
    } catch (IOException e) {
      throw new UncheckedIOException("could not write the record", e);
    }
  }

  /** A record is read one group at a time, so a page of many zones' events is split. */
  private static List<Exchange> byZone(Exchange whole) {
    if (!whole.request().getZone().isEmpty()) {
      return List.of(whole);
    }
    List<Exchange> parts = new ArrayList<>();
    whole.reply().getEvents().getEventsList().stream()
        .collect(Collectors.groupingBy(Event::getZone))
        .forEach(
            (zone, events) ->
                parts.add(
                    new Exchange(
                        whole.node(),
                        whole.sentNanos(),
                        whole.receivedNanos(),
                        whole.request().toBuilder().setZone(zone).build(),
                        Reply.newBuilder()
                            .setEvents(EventPage.newBuilder().addAllEvents(events))
                            .build())));
    return parts;
  }

  private synchronized void append(int tag, byte[] body) throws IOException {
    out.writeInt(tag);
    out.writeInt(body.length);
    out.write(body);
  }

  @Override
  public synchronized void close() throws IOException {
    out.close();
  }
}
