package io.viewq.storage.store;

import io.viewq.rows.Table;
import java.util.List;
import java.util.regex.Pattern;
import org.rocksdb.MutableColumnFamilyOptions;

/**
 * The files that hold a table's large values, apart from their keys. Compactions leave them alone,
 * so a file stays until its last value is dead or has been moved. RocksDB can move only those of
 * the oldest files, and puts them into new ones.
 */
final class BlobFiles {
  /** Java is told of single files only in this text, which lists them oldest first. */
  private static final Pattern LISTED_FILE =
      Pattern.compile("total_blob_bytes: (\\d+) .* garbage_blob_bytes: (\\d+)");

  /** A table may have this many files however small they are. */
  private static final int FEW_FILES = 256;

  /** A move takes at least this many times the bytes of the keys, which it must all rewrite. */
  private static final int MOVED_BYTES_PER_KEY_BYTE = 2;

  /** Or else this many full files, which is two or three seconds' work. */
  private static final int FILES_PER_MOVE = 4;

  /** One file's values. */
  record File(long bytes, long deadBytes) {}

  private final RocksTuning tuning;
  private final TableFiles files;
  private final Table table;

  BlobFiles(RocksTuning tuning, TableFiles files, Table table) {
    this.tuning = tuning;
    this.files = files;
    this.table = table;
  }

  long count() {
    return files.property(table, "rocksdb.num-blob-files");
  }

  long bytes() {
    return files.property(table, "rocksdb.live-blob-file-size");
  }

  /** Returns how much of that compactions have found to be deleted. */
  long deadBytes() {
    return files.property(table, "rocksdb.live-blob-file-garbage-size");
  }

  /** Returns the size of a full file. */
  long fullFileBytes() {
    return tuning.fileBytes();
  }

  /**
   * Whether there are more files than their bytes call for. Those of the keys count too, since
   * RocksDB never joins them while each has only higher keys than the last.
   */
  boolean areTooMany() {
    return count() + files.countInLastLevel(table)
        > FEW_FILES + files.fileBytes(table) / tuning.smallBlobFileBytes();
  }

  /**
   * Moves the live values out of some of the oldest files, blocking. It also merges all the keys.
   *
   * @return as for {@link TableFiles#compact}
   */
  boolean moveOldest() {
    List<File> all = list();
    long keyBytes = files.keyedBytes(table);
    long mostBytes =
        Math.min(
            files.compactionRoomBytes(),
            Math.max(FILES_PER_MOVE * fullFileBytes(), MOVED_BYTES_PER_KEY_BYTE * keyBytes));
    int count = bestCount(all, mostBytes, keyBytes + fullFileBytes(), tuning.smallBlobFileBytes());
    double share = Math.min(1, (count + 0.5) / Math.max(1, all.size())); // RocksDB rounds down.
    // Were that left on, every compaction of the keys would move values.
    boolean isDone = moveInCompactions(share) && files.rewrite(table);
    return moveInCompactions(0) && isDone;
  }

  /**
   * Returns how many of the first files to empty, so as to gain the most for each byte written.
   *
   * @param mostBytes how much may be moved, unless the first file alone has more
   * @param fixedBytes what a move costs besides
   * @param bytesPerFile what being rid of a file is worth, besides its dead bytes
   */
  static int bestCount(List<File> all, long mostBytes, long fixedBytes, long bytesPerFile) {
    int best = 1;
    double bestYield = 0;
    long movedBytes = 0;
    double gainedBytes = 0;
    for (int count = 1; count <= all.size(); count++) {
      File file = all.get(count - 1);
      movedBytes += file.bytes() - file.deadBytes();
      gainedBytes += file.deadBytes() + bytesPerFile;
      double yield = gainedBytes / (movedBytes + fixedBytes);
      if (movedBytes <= mostBytes && yield >= bestYield) {
        best = count;
        bestYield = yield;
      }
    }
    return best;
  }

  List<File> list() {
    return LISTED_FILE
        .matcher(files.text(table, "rocksdb.sstables"))
        .results()
        .map(file -> new File(Long.parseLong(file.group(1)), Long.parseLong(file.group(2))))
        .toList();
  }

  private boolean moveInCompactions(double oldestShare) {
    return files.setOptions(
        table,
        MutableColumnFamilyOptions.builder()
            .setEnableBlobGarbageCollection(oldestShare > 0)
            .setBlobGarbageCollectionAgeCutoff(oldestShare)
            .build());
  }
}
