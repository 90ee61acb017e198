package io.viewq.group.preload;

import io.viewq.group.Clock;
import io.viewq.group.NodeId;
import io.viewq.group.message.Message;
import io.viewq.group.message.Message.Abridged;
import io.viewq.group.message.Message.Append;
import io.viewq.group.message.Message.Slice;
import io.viewq.group.message.Message.Submit;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The large multicasts that this node holds ahead of their ordering, and who else holds them. It
 * cuts them out of what it sends to such a peer, and puts them back into what it receives.
 *
 * <p>It is only a cache. A message is restored to the byte, or else it is lost, and each peer is
 * spared a multicast only once, so the protocol's next try carries all of it.
 */
final class PreloadedMessages {
  /** One that has not been used for so long has been given up, or has come whole. */
  private static final long LIFE_MILLIS = 10_000;

  private static final class Held {
    final long id;
    final int group;
    final byte[] bytes;
    final Set<NodeId> otherHolders = new HashSet<>();
    int filledBytes;
    long touchedMillis;

    Held(long id, int group, byte[] bytes) {
      this.id = id;
      this.group = group;
      this.bytes = bytes;
    }

    boolean isWhole() {
      return filledBytes == bytes.length;
    }

    boolean isAt(int offset, byte[] in) {
      return bytes.length <= in.length - offset
          && bytes[0] == in[offset]
          && Arrays.equals(bytes, 0, bytes.length, in, offset, offset + bytes.length);
    }
  }

  private final Clock clock;
  private final long mostBytes;

  /** The one that was touched longest ago comes first. */
  private final SequencedMap<Long, Held> byId = new LinkedHashMap<>();

  private long heldBytes;

  /** Takes how much to hold beside the newest. */
  PreloadedMessages(Clock clock, long mostBytes) {
    this.clock = clock;
    this.mostBytes = mostBytes;
  }

  void addOwn(long id, int group, byte[] message) {
    add(new Held(id, group, message)).filledBytes = message.length;
  }

  /** Returns how much of the slice's message is held now, or 0 if a part is missing. */
  int add(int group, Slice slice) {
    Held held = byId.get(slice.id());
    if (held == null && slice.offset() == 0) {
      held = add(new Held(slice.id(), group, new byte[slice.totalBytes()]));
    }
    if (held == null
        || held.bytes.length != slice.totalBytes()
        || held.filledBytes < slice.offset()) {
      return 0;
    }
    if (held.filledBytes == slice.offset()) {
      held.filledBytes += slice.bytes().remaining();
      slice.bytes().duplicate().get(held.bytes, slice.offset(), slice.bytes().remaining());
      touch(held);
    }
    return held.filledBytes;
  }

  private Held add(Held held) {
    while (heldBytes > mostBytes) {
      remove(byId.firstEntry().getValue());
    }
    heldBytes += held.bytes.length;
    touch(held);
    return held;
  }

  private void touch(Held held) {
    held.touchedMillis = clock.monotonicMillis();
    byId.putLast(held.id, held);
  }

  private void remove(Held held) {
    if (byId.remove(held.id) != null) {
      heldBytes -= held.bytes.length;
    }
  }

  void setOtherHolders(long id, Collection<NodeId> nodes) {
    Held held = byId.get(id);
    if (held != null && held.isWhole()) {
      held.otherHolders.addAll(nodes);
      touch(held);
    }
  }

  void forgetHolder(NodeId node) {
    byId.values().forEach(held -> held.otherHolders.remove(node));
  }

  void expire() {
    while (!byId.isEmpty()
        && clock.monotonicMillis() - byId.firstEntry().getValue().touchedMillis > LIFE_MILLIS) {
      remove(byId.firstEntry().getValue());
    }
  }

  /** Returns what to send in the message's place. */
  Message abridge(int group, NodeId to, Message message) {
    if (byId.isEmpty()
        || !(message instanceof Submit
            || (message instanceof Append append && !append.entries().isEmpty()))) {
      return message;
    }
    List<Held> known = new ArrayList<>();
    for (Held held : byId.values()) {
      if (held.group == group && held.otherHolders.contains(to)) {
        known.add(held);
      }
    }
    return known.isEmpty() ? message : cutOut(known, to, message);
  }

  private Message cutOut(List<Held> known, NodeId to, Message message) {
    byte[] whole = message.encode();
    List<ByteBuffer> pieces = new ArrayList<>();
    List<Long> ids = new ArrayList<>();
    int pieceStart = 0;
    int offset = 0;
    while (offset < whole.length && !known.isEmpty()) {
      Held held = takeOneAt(offset, whole, known);
      if (held == null) {
        offset++;
        continue;
      }
      pieces.add(ByteBuffer.wrap(whole, pieceStart, offset - pieceStart));
      ids.add(held.id);
      offset += held.bytes.length;
      pieceStart = offset;
      held.otherHolders.remove(to);
      if (message instanceof Append && held.otherHolders.isEmpty()) {
        remove(held);
      }
    }
    pieces.add(ByteBuffer.wrap(whole, pieceStart, whole.length - pieceStart));
    return ids.isEmpty() ? message : new Abridged(pieces, ids);
  }

  private static @Nullable Held takeOneAt(int offset, byte[] whole, List<Held> known) {
    for (int i = 0; i < known.size(); i++) {
      if (known.get(i).isAt(offset, whole)) {
        return known.remove(i);
      }
    }
    return null;
  }

  /** Returns the message as it was, or null if that cannot be done. */
  @Nullable Message restore(Abridged abridged) {
    List<Held> parts = new ArrayList<>();
    long bytes = abridged.pieces().stream().mapToLong(ByteBuffer::remaining).sum();
    for (long id : abridged.ids()) {
      Held held = byId.get(id);
      if (held == null || !held.isWhole()) {
        return null;
      }
      parts.add(held);
      bytes += held.bytes.length;
    }
    if (bytes > Message.MAX_BYTES) {
      return null;
    }
    ByteBuffer whole = ByteBuffer.allocate((int) bytes);
    for (int i = 0; i < parts.size(); i++) {
      whole.put(abridged.pieces().get(i).duplicate()).put(parts.get(i).bytes);
    }
    Message message = decode(whole.put(abridged.pieces().getLast().duplicate()).flip());
    // A sequencer has yet to pass them on.
    if (message instanceof Append) {
      parts.forEach(this::remove);
    }
    return message;
  }

  private static @Nullable Message decode(ByteBuffer bytes) {
    try {
      return Message.decode(bytes);
    } catch (IllegalArgumentException _) {
      return null;
    }
  }
}
