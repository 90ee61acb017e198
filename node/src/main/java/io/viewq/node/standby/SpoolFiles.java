package io.viewq.node.standby;

import static java.util.Objects.requireNonNull;

import io.viewq.group.Decoder;
import io.viewq.group.Encoder;
import io.viewq.group.log.Entry;
import io.viewq.group.log.Mark;
import io.viewq.storage.NodeDisk;
import io.viewq.storage.disk.Disk;
import io.viewq.storage.disk.DiskFile;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The files in {@code spool/}. Each group has a run of them, named by the group and by the index
 * that their first entry follows. A file is a run of blocks: a length, that index, and the deflated
 * mark and entries.
 *
 * <p>Nothing is synced. A group's spool that turns out to be damaged is deleted, which costs its
 * standby another replica's spool, or a snapshot. It is for the spool's thread, unless a method
 * says otherwise.
 */
final class SpoolFiles {
  private static final Logger LOG = LoggerFactory.getLogger(SpoolFiles.class);

  private static final String DIRECTORY = NodeDisk.SPOOL;
  private static final Pattern NAME = Pattern.compile("(\\d{1,9})-(\\d{1,18})");
  private static final int HEADER_BYTES = Integer.BYTES + Long.BYTES;

  /** The spool takes at most this part of the disk. */
  private static final int DISK_SHARE = 8;

  /** What one group has: the entries after {@code floorIndex}, up to {@code end}. */
  record Extent(long floorIndex, Mark end, long bytes) {}

  private record Block(Mark previous, List<byte[]> entries) {
    byte[] pack() {
      Encoder out = StandbyCodec.write(new Encoder(1 << 10), previous);
      return Deflated.pack(out.list(entries, Encoder::bytes).toArray());
    }

    static Block unpack(byte[] packed) {
      Decoder in = new Decoder(Deflated.unpack(packed));
      return in.end(new Block(StandbyCodec.mark(in), in.list(Decoder::bytes)));
    }

    /** Takes an index from that of {@code previous} to that of the last entry. */
    Mark markAt(long index) {
      int count = Math.toIntExact(index - previous.index());
      return count == 0
          ? previous
          : new Mark(Entry.decode(entries.get(count - 1)).stamp().epoch(), index);
    }

    Mark end() {
      return markAt(previous.index() + entries.size());
    }
  }

  private final Disk disk;
  private final long fileBytes;

  /** By group, the size of each file by its index. */
  private final Map<Integer, NavigableMap<Long, Long>> files = new TreeMap<>();

  private final Map<Integer, Extent> extents = new ConcurrentSkipListMap<>();
  private volatile long limitBytes;

  /** A file is closed once it has that size. */
  SpoolFiles(Disk disk, long fileBytes) {
    this.disk = disk;
    this.fileBytes = fileBytes;
  }

  /** Returns what each group has. For any thread. */
  Map<Integer, Extent> extents() {
    return Collections.unmodifiableMap(extents);
  }

  /** For any thread. */
  long sizeBytes() {
    return extents.values().stream().mapToLong(Extent::bytes).sum();
  }

  /** Returns how much the disk's size allows, which is 0 until {@link #open}. For any thread. */
  long limitBytes() {
    return limitBytes;
  }

  /** Finds what an earlier process has left. It reads only each group's last file. */
  void open() {
    try {
      limitBytes = disk.totalBytes() / DISK_SHARE;
      for (String name : disk.exists(DIRECTORY) ? disk.list(DIRECTORY) : List.<String>of()) {
        Matcher parts = NAME.matcher(name);
        if (parts.matches()) {
          try (DiskFile file = disk.open(DIRECTORY + "/" + name)) {
            filesOf(Integer.parseInt(parts.group(1)))
                .put(Long.parseLong(parts.group(2)), file.size());
          }
        }
      }
    } catch (IOException e) {
      LOG.warn("the spool for the standby cannot be read: {}", e.toString());
    }
    List.copyOf(files.keySet()).forEach(group -> attempt(group, () -> findEnd(group)));
  }

  /** A crash may have torn the last block. The next is written in its place. */
  private void findEnd(int group) throws IOException {
    NavigableMap<Long, Long> own = filesOf(group);
    Mark end = null;
    while (end == null && !own.isEmpty()) {
      long index = own.lastKey();
      long offset = 0;
      try (DiskFile file = disk.open(pathOf(group, index))) {
        while (offset < file.size()) {
          byte[] packed = packedAt(file, offset);
          end = Block.unpack(packed).end();
          offset += HEADER_BYTES + packed.length;
        }
      } catch (EOFException | IllegalArgumentException _) {
        LOG.debug("the spool of group {} ends in a torn block", group);
      }
      own.put(index, offset);
      if (end == null) {
        deleteFile(group, index);
      }
    }
    if (end != null) {
      publish(group, end);
    }
  }

  /** Adds entries that follow that mark. If the spool ends elsewhere, it begins anew with them. */
  void append(int group, Mark previous, List<byte[]> entries) {
    Extent extent = extents.get(group);
    if (extent != null && !extent.end().equals(previous)) {
      discard(group);
    }
    attempt(group, () -> write(group, new Block(previous, entries)));
  }

  private void write(int group, Block block) throws IOException {
    if (!disk.exists(DIRECTORY)) {
      disk.createDirectory(DIRECTORY);
    }
    NavigableMap<Long, Long> own = filesOf(group);
    boolean isNew = own.isEmpty() || own.lastEntry().getValue() >= fileBytes;
    long index = isNew ? block.previous().index() : own.lastKey();
    long offset = own.computeIfAbsent(index, _ -> 0L);
    byte[] packed = block.pack();
    ByteBuffer bytes = ByteBuffer.allocate(HEADER_BYTES + packed.length);
    bytes.putInt(packed.length).putLong(block.previous().index()).put(packed);
    try (DiskFile file =
        isNew ? disk.create(pathOf(group, index)) : disk.open(pathOf(group, index))) {
      file.write(bytes.flip(), offset);
    }
    own.put(index, offset + bytes.capacity());
    publish(group, block.end());
  }

  /** Returns the entries after that mark, until they reach that size. None if it lacks the mark. */
  List<byte[]> read(int group, Mark after, int maxBytes) {
    List<byte[]> entries = new ArrayList<>();
    attempt(group, () -> gather(group, after, maxBytes, entries));
    return entries;
  }

  private void gather(int group, Mark after, int maxBytes, List<byte[]> entries)
      throws IOException {
    Extent extent = extents.get(group);
    long bytes = 0;
    Mark last = after;
    while (extent != null
        && last.index() >= extent.floorIndex()
        && last.index() < extent.end().index()
        && bytes < maxBytes) {
      Block block = blockAfter(group, last.index());
      if (!block.markAt(last.index()).equals(last)) {
        return; // The copy has another history.
      }
      long index = last.index();
      for (; index < block.end().index() && bytes < maxBytes; index++) {
        entries.add(block.entries().get(Math.toIntExact(index - block.previous().index())));
        bytes += entries.getLast().length;
      }
      last = block.markAt(index);
    }
  }

  /** Returns the block that has the entry after that index. */
  private Block blockAfter(int group, long index) throws IOException {
    Map.Entry<Long, Long> place = requireNonNull(filesOf(group).floorEntry(index));
    try (DiskFile file = disk.open(pathOf(group, place.getKey()))) {
      long found = 0;
      for (long offset = 0; offset < place.getValue(); ) {
        ByteBuffer header = headerAt(file, offset);
        if (header.getLong(Integer.BYTES) > index) {
          break;
        }
        found = offset;
        offset += HEADER_BYTES + header.getInt(0);
      }
      Block block = Block.unpack(packedAt(file, found));
      long count = index - block.previous().index();
      Decoder.require(count >= 0 && count < block.entries().size(), "a block is missing");
      return block;
    }
  }

  private static ByteBuffer headerAt(DiskFile file, long offset) throws IOException {
    ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES);
    file.read(header, offset);
    int length = header.getInt(0);
    Decoder.require(
        length > 0 && length <= file.size() - offset - HEADER_BYTES, "a block's length is wrong");
    return header;
  }

  private static byte[] packedAt(DiskFile file, long offset) throws IOException {
    ByteBuffer packed = ByteBuffer.allocate(headerAt(file, offset).getInt(0));
    file.read(packed, offset + HEADER_BYTES);
    return packed.array();
  }

  /**
   * Deletes the files up to that index, but for the last: another keeper may be a little behind.
   */
  void release(int group, long index) {
    Extent extent = extents.get(group);
    if (extent != null) {
      attempt(
          group,
          () -> {
            NavigableMap<Long, Long> own = filesOf(group);
            while (own.headMap(index, /* inclusive= */ true).size() > 2) {
              deleteFile(group, own.firstKey());
            }
            publish(group, extent.end());
          });
    }
  }

  void discard(int group) {
    extents.remove(group);
    try {
      for (long index : List.copyOf(filesOf(group).keySet())) {
        deleteFile(group, index);
      }
    } catch (IOException e) {
      LOG.warn("the spool of group {} cannot be deleted: {}", group, e.toString());
    }
    files.remove(group);
  }

  private void deleteFile(int group, long index) throws IOException {
    disk.delete(pathOf(group, index));
    filesOf(group).remove(index);
  }

  private void publish(int group, Mark end) {
    NavigableMap<Long, Long> own = filesOf(group);
    long bytes = own.values().stream().mapToLong(Long::longValue).sum();
    extents.put(group, new Extent(own.firstKey(), end, bytes));
  }

  private interface Work {
    void run() throws IOException;
  }

  /** The node serves as well without a spool, so no failure here may stop it. */
  private void attempt(int group, Work work) {
    try {
      work.run();
    } catch (IOException | IllegalArgumentException e) {
      LOG.warn("giving up what group {} has spooled for its standby: {}", group, e.toString());
      discard(group);
    }
  }

  private NavigableMap<Long, Long> filesOf(int group) {
    return files.computeIfAbsent(group, _ -> new TreeMap<>());
  }

  private static String pathOf(int group, long index) {
    return DIRECTORY + "/" + group + "-" + index;
  }
}
