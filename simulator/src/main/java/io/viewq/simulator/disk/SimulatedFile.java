package io.viewq.simulator.disk;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.EOFException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;

/** One file's bytes as programs see them, and what its unsynced sectors held before. */
final class SimulatedFile implements Inode {
  static final int SECTOR_BYTES = 512;

  private byte[] bytes = new byte[0];
  private int size;
  private int syncedSize;
  private final Map<Integer, byte[]> syncedSectors = new TreeMap<>();

  /** The sectors that take space. The others are holes. */
  private final BitSet written = new BitSet();

  String contents() {
    return new String(bytes, 0, usedBytes(), ISO_8859_1);
  }

  long size() {
    return size;
  }

  @Override
  public long spaceBytes() {
    return (long) written.cardinality() * SECTOR_BYTES;
  }

  /** Returns how much of a write there is room for. */
  int fitting(long offset, int lengthBytes, long freeBytes) {
    int sector = written.nextClearBit(Math.toIntExact(offset / SECTOR_BYTES));
    long end = offset + lengthBytes;
    for (long free = freeBytes;
        free >= SECTOR_BYTES && (long) sector * SECTOR_BYTES < end;
        free -= SECTOR_BYTES) {
      sector = written.nextClearBit(sector + 1);
    }
    return Math.clamp((long) sector * SECTOR_BYTES - offset, 0, lengthBytes);
  }

  void read(ByteBuffer into, long offset) throws EOFException {
    if (offset + into.remaining() > size) {
      throw new EOFException();
    }
    into.put(bytes, (int) offset, into.remaining());
  }

  void write(ByteBuffer from, long offset) {
    if (!from.hasRemaining()) {
      return;
    }
    int start = Math.toIntExact(offset);
    int end = start + from.remaining();
    int sectorsEnd = Math.ceilDiv(end, SECTOR_BYTES) * SECTOR_BYTES;
    if (sectorsEnd > bytes.length) {
      bytes = Arrays.copyOf(bytes, Math.max(sectorsEnd, 2 * bytes.length));
    }
    for (int at = start - start % SECTOR_BYTES; at < end; at += SECTOR_BYTES) {
      syncedSectors.computeIfAbsent(at, key -> Arrays.copyOfRange(bytes, key, key + SECTOR_BYTES));
    }
    from.get(bytes, start, end - start);
    size = Math.max(size, end);
    written.set(start / SECTOR_BYTES, sectorsEnd / SECTOR_BYTES);
  }

  void sync() {
    syncedSectors.clear();
    syncedSize = size;
  }

  /** Keeps each unsynced sector, and any new size, by chance, whatever the order of the writes. */
  void losePower(RandomGenerator random) {
    double survival = Math.clamp(random.nextDouble(-0.3, 1.3), 0, 1);
    syncedSectors.forEach(
        (at, old) -> {
          if (random.nextDouble() >= survival) {
            System.arraycopy(old, 0, bytes, at, SECTOR_BYTES);
          }
        });
    if (size != syncedSize && random.nextDouble() >= survival) {
      size = random.nextInt(syncedSize, size);
      Arrays.fill(bytes, size, bytes.length, (byte) 0);
    }
    sync();
  }

  void flipBit(long bit) {
    bytes[(int) (bit / 8)] ^= (byte) (1 << (bit % 8));
  }

  /** Returns the length without the zeros at the end, which are mostly space not yet used. */
  int usedBytes() {
    int used = size;
    while (used > 0 && bytes[used - 1] == 0) {
      used--;
    }
    return used;
  }

  @Override
  public SimulatedFile copy() {
    SimulatedFile copy = new SimulatedFile();
    copy.bytes = bytes.clone();
    copy.size = size;
    copy.written.or(written);
    copy.sync();
    return copy;
  }
}
