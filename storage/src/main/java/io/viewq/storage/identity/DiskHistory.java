package io.viewq.storage.identity;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.viewq.storage.disk.Checksums;
import io.viewq.storage.disk.Disk;
import io.viewq.storage.identity.SyncMark.Note;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The last {@link SyncMark} of each disk that a node has served from, kept in the node's own
 * directory. That stays as it is when the data directory is replaced by an old one.
 *
 * @param entries the most recently used disk first. One whose groups have changed may have a second
 *     entry with its first groups, which were those of the disk that it replaced
 */
public record DiskHistory(List<Entry> entries) {
  public static final DiskHistory EMPTY = new DiskHistory(List.of());

  /** So many fit in a sector. */
  private static final int MOST_DISKS = 12;

  /**
   * One disk.
   *
   * @param groups the {@linkplain Witness.Testimony#digestOf digest} of its groups if all have
   *     admitted it since the node last used another disk, and otherwise 0
   */
  public record Entry(Note note, long groups) {
    private static final int BYTES = Note.BYTES + Long.BYTES;
  }

  /** Passes over what another node has left in the same directory. */
  public static DiskHistory read(Disk home, Owner owner) throws IOException {
    return fileIn(home)
        .read()
        .filter(body -> body.getInt() == digestOf(owner))
        .map(DiskHistory::decode)
        .orElse(EMPTY);
  }

  private static DiskHistory decode(ByteBuffer from) {
    List<Entry> entries = new ArrayList<>();
    while (from.hasRemaining()) {
      entries.add(new Entry(Note.decode(from), from.getLong()));
    }
    return new DiskHistory(entries.stream().filter(entry -> entry.note().disk() != 0).toList());
  }

  /** Replaces the file, durably. */
  public void write(Disk home, Owner owner) throws IOException {
    SectorFile file = fileIn(home);
    file.write(
        into -> {
          into.putInt(digestOf(owner));
          for (Entry entry : entries) {
            entry.note().encode(into);
            into.putLong(entry.groups());
          }
        });
    file.sync();
  }

  private static SectorFile fileIn(Disk home) {
    return new SectorFile(home, SyncMark.FILE, Integer.BYTES + MOST_DISKS * Entry.BYTES);
  }

  private static int digestOf(Owner owner) {
    byte[] name = (owner.clusterId() + "/" + owner.node().number()).getBytes(UTF_8);
    return Checksums.crc(name, 0, name.length);
  }

  public Optional<Note> noteOn(long disk) {
    return entries.stream().map(Entry::note).filter(note -> note.disk() == disk).findFirst();
  }

  /** Returns the disks that the node has used since it last used that one, which it must have. */
  public Stream<Entry> since(long disk) {
    return entries.stream().takeWhile(entry -> entry.note().disk() != disk);
  }

  /**
   * Returns the history with that note on the disk in use.
   *
   * @param groups see {@link Entry}. It is 0 also while the groups have yet to admit this start
   */
  public DiskHistory with(Note note, long groups) {
    boolean goesOn = !entries.isEmpty() && entries.getFirst().note().disk() == note.disk();
    Entry newest = new Entry(note, groups == 0 && goesOn ? entries.getFirst().groups() : groups);
    List<Entry> next = new ArrayList<>(List.of(newest));
    entries.stream()
        .takeWhile(entry -> entry.note().disk() == note.disk())
        .reduce((_, earlier) -> earlier)
        .filter(first -> first.groups() != 0 && first.groups() != newest.groups())
        .ifPresent(next::add);
    entries.stream().filter(entry -> entry.note().disk() != note.disk()).forEach(next::add);
    return new DiskHistory(fitted(next));
  }

  /** Second entries go before any disk is forgotten. */
  private static List<Entry> fitted(List<Entry> entries) {
    for (int i = entries.size() - 1; i > 0 && entries.size() > MOST_DISKS; i--) {
      if (entries.get(i).note().disk() == entries.get(i - 1).note().disk()) {
        entries.remove(i);
      }
    }
    return entries.stream().limit(MOST_DISKS).toList();
  }
}
