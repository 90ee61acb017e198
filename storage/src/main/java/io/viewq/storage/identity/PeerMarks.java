package io.viewq.storage.identity;

import io.viewq.group.NodeId;
import io.viewq.group.detector.Milestone;
import io.viewq.group.detector.PeerMilestones;
import io.viewq.storage.disk.Checksums;
import io.viewq.storage.disk.Disk;
import io.viewq.storage.disk.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;

/**
 * The file of a node's {@link PeerMilestones}, in its own directory. It is overwritten in place.
 * Each record has a checksum and lies within one sector, so a power cut leaves each old or new.
 */
public final class PeerMarks {
  public static final String FILE = "peers-synced";

  private static final int CHECKED_BYTES = Integer.BYTES + Milestone.BYTES;
  private static final int RECORD_BYTES = CHECKED_BYTES + Integer.BYTES;

  private PeerMarks() {}

  /** Passes over damaged records. */
  public static Map<NodeId, Milestone> read(Disk home) throws IOException {
    if (!home.exists(FILE)) {
      return Map.of();
    }
    ByteBuffer bytes;
    try (DiskFile file = home.open(FILE)) {
      bytes = ByteBuffer.allocate((int) Math.min(file.size(), RECORD_BYTES * PeerMilestones.MOST));
      file.read(bytes, 0);
    }
    Map<NodeId, Milestone> found = new HashMap<>();
    bytes.rewind();
    while (bytes.remaining() >= RECORD_BYTES) {
      int crc = Checksums.crc(bytes.array(), bytes.position(), bytes.position() + CHECKED_BYTES);
      NodeId peer = new NodeId(bytes.getInt());
      Milestone milestone = Milestone.readFrom(bytes);
      if (bytes.getInt() == crc) {
        found.putIfAbsent(peer, milestone);
      }
    }
    return found;
  }

  /** Replaces the records, durably. */
  public static void write(Disk home, Map<NodeId, Milestone> milestones) throws IOException {
    ByteBuffer bytes = ByteBuffer.allocate(milestones.size() * RECORD_BYTES);
    milestones.forEach(
        (peer, milestone) -> {
          int from = bytes.position();
          milestone.writeTo(bytes.putInt(peer.number()));
          bytes.putInt(Checksums.crc(bytes.array(), from, bytes.position()));
        });
    boolean isNew = !home.exists(FILE);
    try (DiskFile file = isNew ? home.create(FILE) : home.open(FILE)) {
      file.write(bytes.rewind(), 0);
      if (file.size() > bytes.capacity()) {
        file.truncate(bytes.capacity());
      }
      file.sync();
    }
    if (isNew) {
      home.syncDirectory(Disk.ROOT);
    }
  }
}
