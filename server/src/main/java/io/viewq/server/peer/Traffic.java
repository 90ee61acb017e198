package io.viewq.server.peer;

import io.viewq.group.NodeId;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiConsumer;

/**
 * Learns whether a node's links together carry much, though each one's share may be small. Only the
 * receivers can tell what it has sent, and their word would wait behind their own data, so it
 * travels with the heartbeats. It is for one thread.
 */
public final class Traffic {
  public static final int CHECK_MILLIS = 1_000 / Rate.CHECKS_PER_SECOND;

  /** So much a second is more than a node with a broken link carries. */
  private static final int MUCH_BYTES = 1 << 20;

  /** Less in one check is not worth a note. */
  private static final int LEAST_BYTES = 1 << 10;

  /**
   * What a node tells a peer at a check, unless it is idle.
   *
   * @param receivedBytes from that peer, since the last check
   */
  public record Note(int receivedBytes, boolean sendsMuch, boolean receivesMuch) {
    public static final int BYTES = Integer.BYTES + 1;

    public byte[] encode() {
      int flags = (sendsMuch ? 1 : 0) | (receivesMuch ? 2 : 0);
      return ByteBuffer.allocate(BYTES).putInt(receivedBytes).put((byte) flags).array();
    }

    /** Reads {@link #BYTES} bytes. */
    public static Note decode(ByteBuffer bytes) {
      int receivedBytes = bytes.getInt();
      if (receivedBytes < 0) {
        throw new BadFrameException("it claims to have received " + receivedBytes + " bytes");
      }
      int flags = bytes.get();
      return new Note(receivedBytes, (flags & 1) != 0, (flags & 2) != 0);
    }
  }

  private record Heard(Note note, long check) {}

  private final NodeId self;
  private final Rate sent = new Rate(MUCH_BYTES);
  private final Rate received = new Rate(MUCH_BYTES);
  private final Map<NodeId, Heard> heard = new HashMap<>();
  private long checks;

  public Traffic(NodeId self) {
    this.self = self;
  }

  /** Takes what each peer's links have brought since the last check, and tells the peers. */
  public void check(Map<NodeId, Integer> brought, BiConsumer<NodeId, Note> tell) {
    checks++;
    heard.values().removeIf(it -> checks - it.check > Rate.CHECKS_PER_SECOND);
    brought.values().forEach(received::add);
    received.check();
    sent.check();
    brought.forEach(
        (peer, bytes) -> {
          if (bytes >= LEAST_BYTES || sent.isMuch() || received.isMuch()) {
            tell.accept(peer, new Note(bytes, sent.isMuch(), received.isMuch()));
          }
        });
  }

  public void heard(NodeId peer, Note note) {
    sent.add(note.receivedBytes);
    heard.put(peer, new Heard(note, checks));
  }

  public boolean sendsMuch(NodeId node) {
    Heard word = heard.get(node);
    return node.equals(self) ? sent.isMuch() : word != null && word.note.sendsMuch;
  }

  public boolean receivesMuch(NodeId node) {
    Heard word = heard.get(node);
    return node.equals(self) ? received.isMuch() : word != null && word.note.receivesMuch;
  }
}
