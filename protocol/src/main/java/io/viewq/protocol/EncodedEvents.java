package io.viewq.protocol;

import static com.google.protobuf.WireFormat.WIRETYPE_LENGTH_DELIMITED;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.WireFormat;
import io.viewq.protocol.wire.Event;
import io.viewq.protocol.wire.EventPage;
import io.viewq.protocol.wire.Reply;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.stream.Collectors;

/**
 * Within a node, a page's events stay bytes, in {@code encoded_events}. Building, sizing and
 * encoding them as objects would take most of the time of reading them. They leave the node as
 * {@code events}. Both fields have tags of one byte, so a reply has the same size either way.
 */
public final class EncodedEvents {
  private EncodedEvents() {}

  /** Takes a page in either form, since one from another node has objects. */
  public static int countIn(EventPage page) {
    return page.getEncodedEventsCount() + page.getEventsCount();
  }

  /** Takes a page in either form. */
  public static List<ByteString> in(EventPage page) {
    return page.getEventsCount() == 0 ? page.getEncodedEventsList() : of(page.getEventsList());
  }

  public static List<ByteString> of(List<Event> events) {
    return events.stream().map(Event::toByteString).collect(Collectors.toList());
  }

  /** Returns any reply in the form that a node works with. */
  public static Reply encoded(Reply reply) {
    EventPage page = reply.getEvents();
    return page.getEventsCount() == 0
        ? reply
        : reply.toBuilder()
            .setEvents(page.toBuilder().clearEvents().addAllEncodedEvents(in(page)))
            .build();
  }

  /** Returns any reply as a client would get it. */
  public static Reply decoded(Reply reply) {
    try {
      return reply.getEvents().getEncodedEventsCount() == 0
          ? reply
          : Reply.parseFrom(toWire(reply));
    } catch (InvalidProtocolBufferException e) {
      throw new UncheckedIOException(e);
    }
  }

  public static Event decoded(ByteString event) {
    try {
      return Event.parseFrom(event);
    } catch (InvalidProtocolBufferException e) {
      throw new UncheckedIOException(e);
    }
  }

  public static long atMillisOf(ByteString event) {
    CodedInputStream in = event.newCodedInput();
    try {
      for (int tag; (tag = in.readTag()) != 0; in.skipField(tag)) {
        if (WireFormat.getTagFieldNumber(tag) == Event.AT_MS_FIELD_NUMBER) {
          return in.readInt64();
        }
      }
      return 0;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Encodes any reply for a client or another node. */
  public static byte[] toWire(Reply reply) {
    byte[] bytes = new byte[reply.getSerializedSize()];
    CodedOutputStream out = CodedOutputStream.newInstance(bytes);
    try {
      write(reply, out);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    out.checkNoSpaceLeft();
    return bytes;
  }

  /** Writes what {@link #toWire} returns. */
  public static void write(Reply reply, CodedOutputStream out) throws IOException {
    EventPage page = reply.getEvents();
    if (page.getEncodedEventsCount() == 0) {
      reply.writeTo(out);
      return;
    }
    reply.toBuilder().clearEvents().build().writeTo(out);
    out.writeTag(Reply.EVENTS_FIELD_NUMBER, WIRETYPE_LENGTH_DELIMITED);
    out.writeUInt32NoTag(page.getSerializedSize());
    for (ByteString event : page.getEncodedEventsList()) {
      out.writeBytes(EventPage.EVENTS_FIELD_NUMBER, event);
    }
    page.toBuilder().clearEncodedEvents().build().writeTo(out);
  }
}
