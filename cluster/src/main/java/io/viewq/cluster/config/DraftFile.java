package io.viewq.cluster.config;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.WRITE;

import io.viewq.storage.disk.DurableFiles;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFileAttributeView;
import java.nio.file.attribute.PosixFileAttributes;
import java.nio.file.attribute.PosixFilePermissions;

/**
 * The next text of one of an operator's files, synced under another name beside it. So a full disk
 * or a crash leaves the file as it was, and once it is in place a power cut does not undo it.
 * Closing drops a draft that has not been put in place.
 */
public final class DraftFile implements Closeable {
  private final Path file;
  private final Path draft;

  private DraftFile(Path file, String permissions) throws IOException {
    this.file = file;
    this.draft =
        Files.createTempFile(
            file.resolveSibling(""),
            file.getFileName() + ".",
            ".draft",
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString(permissions)));
  }

  /** Creates or replaces a file that is no secret. */
  public static void write(Path file, String text) throws IOException {
    try (DraftFile draft = of(file, text)) {
      draft.replace();
    }
  }

  /** If there is such a file, a link to it and the rights to it stay as they are. */
  public static DraftFile of(Path file, String text) throws IOException {
    boolean exists = Files.exists(file);
    return new DraftFile(exists ? file.toRealPath() : file, "rw-rw-rw-").fill(text, exists);
  }

  /** Only its owner can read it, from its first moment. */
  public static DraftFile ofSecret(Path file, String text) throws IOException {
    return new DraftFile(file, "rw-------").fill(text, /* keepsRights= */ false);
  }

  /** Takes the file's name, in place of any file that has it. */
  public void replace() throws IOException {
    DurableFiles.rename(draft, file, ATOMIC_MOVE);
  }

  /** Takes the file's name, and fails if that is in use. */
  public void create() throws IOException {
    DurableFiles.rename(draft, file);
  }

  @Override
  public void close() throws IOException {
    Files.deleteIfExists(draft);
  }

  private DraftFile fill(String text, boolean keepsRights) throws IOException {
    try {
      Files.writeString(draft, text, WRITE);
      if (keepsRights) {
        copyRights();
      }
      DurableFiles.sync(draft);
      return this;
    } catch (IOException e) {
      close();
      throw e;
    }
  }

  private void copyRights() throws IOException {
    PosixFileAttributes old = Files.readAttributes(file, PosixFileAttributes.class);
    PosixFileAttributeView rights = Files.getFileAttributeView(draft, PosixFileAttributeView.class);
    try {
      rights.setPermissions(old.permissions());
      rights.setGroup(old.group());
      rights.setOwner(old.owner());
    } catch (FileSystemException _) {
      // Only root may give a file away, and some file systems have no rights to set.
    }
  }
}
