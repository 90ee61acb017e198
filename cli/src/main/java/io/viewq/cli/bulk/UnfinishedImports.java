package io.viewq.cli.bulk;

import static io.viewq.cli.CommandException.usage;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;

/**
 * Remembers, with an empty file, what a file held when its import began and did not end. Made-up
 * ids depend on all its rows, so a rerun after an edit would add again those that are in.
 */
final class UnfinishedImports {
  private final Path directory;
  private final String prefix;

  /**
   * Looks after the imports of one file.
   *
   * @param command what stays the same from an import to its rerun
   */
  UnfinishedImports(Path directory, String command) {
    String whose = System.getProperty("user.name") + '\n' + command;
    this.directory = directory;
    this.prefix = "viewq-import-" + UUID.nameUUIDFromBytes(whose.getBytes(UTF_8)) + '-';
  }

  /** Refuses to go on if an import of other contents is unfinished. */
  void begin(String digest) throws IOException {
    try (DirectoryStream<Path> marks = Files.newDirectoryStream(directory, prefix + '*')) {
      for (Path mark : marks) {
        if (!mark.equals(markOf(digest))) {
          throw usage(
              "an import of this file did not finish, and its tasks have changed since, so the rows without an id that are in would be added again. Finish that import with the file as it was. To add all these rows all the same, delete "
                  + mark);
        }
      }
    }
    if (Files.notExists(markOf(digest))) {
      Files.createFile(markOf(digest));
    }
  }

  void finish(String digest) throws IOException {
    Files.deleteIfExists(markOf(digest));
  }

  private Path markOf(String digest) {
    return directory.resolve(prefix + digest);
  }
}
