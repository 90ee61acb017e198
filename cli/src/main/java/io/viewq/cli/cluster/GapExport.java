package io.viewq.cli.cluster;

import static io.viewq.admin.CommandException.usage;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import io.viewq.admin.text.Json;
import io.viewq.admin.text.Terminal;
import io.viewq.protocol.wire.Event;
import io.viewq.storage.disk.DurableFiles;
import java.io.Closeable;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Files of the tasks that only a promoted site's old side has, one for each kind. Each takes its
 * name only when it is whole, and never that of another file, which a person may have edited.
 * Payloads are no less private here than on the nodes.
 */
final class GapExport implements Closeable {
  /** Held tasks whose holders were asked to stop. */
  static final String RECALLED = "recalled";

  /** Tasks that the new side may have finished and forgotten. */
  static final String DOUBTFUL = "doubtful";

  private static final String BLOCKED = "blocked";
  private static final String FINISHED = "finished";
  private static final List<String> KINDS =
      List.of(
          "ready", "delayed", BLOCKED, "claimed", "overdue", "dead", RECALLED, DOUBTFUL, FINISHED);

  private static final String SUFFIX = ".jsonl";

  /** Takes the id of a finished task, in a queue that no device serves. */
  private record StandIn(
      String zone, String queue, String id, boolean literal, Map<String, String> payload) {}

  private record Draft(Path path, Writer writer) {}

  private final Path directory;
  private final Map<String, Draft> drafts = new TreeMap<>();

  /** Creates nothing yet. */
  GapExport(Path directory) {
    this.directory = directory;
    if (Files.exists(directory) && !Files.isDirectory(directory)) {
      throw usage(directory + " is not a directory");
    }
  }

  /** Takes a task's state, or one of this class's kinds. */
  void add(String kind, String line) throws IOException {
    Draft draft = drafts.get(kind);
    if (draft == null) {
      DurableFiles.createDirectories(
          directory,
          PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
      Path path = newDraft(kind);
      draft = new Draft(path, Files.newBufferedWriter(path));
      drafts.put(kind, draft);
    }
    draft.writer().write(line);
  }

  /** Takes the event that completed or cancelled a task. */
  void addFinished(Event end) throws IOException {
    StandIn task =
        new StandIn(
            end.getZone(),
            "gap-" + Terminal.word(end.getKind()),
            end.getTask(),
            /* literal= */ true,
            Map.of("queue", end.getQueue()));
    add(FINISHED, Json.MAPPER.writeValueAsString(task) + "\n");
  }

  /** Returns the files. */
  List<Path> finish() throws IOException {
    for (Draft draft : drafts.values()) {
      draft.writer().close();
    }
    Draft blocked = drafts.get(BLOCKED);
    if (blocked != null) {
      sortSteps(blocked.path());
    }
    for (String kind : KINDS) {
      Path path = pathOf(kind);
      Draft draft = drafts.get(kind);
      if (Files.exists(path) && (draft == null || Files.mismatch(path, draft.path()) >= 0)) {
        throw usage(
            "%s has other tasks than there are now, and was left as it is. Import nothing from it, and export to another directory"
                .formatted(path));
      }
    }
    List<Path> paths = new ArrayList<>();
    for (Map.Entry<String, Draft> draft : drafts.entrySet()) {
      DurableFiles.sync(draft.getValue().path());
      DurableFiles.rename(draft.getValue().path(), pathOf(draft.getKey()), ATOMIC_MOVE);
      paths.add(pathOf(draft.getKey()));
    }
    return paths;
  }

  private void sortSteps(Path draft) throws IOException {
    Path sorted = newDraft(BLOCKED);
    try {
      StepLines.sort(draft, sorted);
      DurableFiles.rename(sorted, draft, ATOMIC_MOVE);
    } finally {
      Files.deleteIfExists(sorted);
    }
  }

  private Path pathOf(String kind) {
    return directory.resolve(kind + SUFFIX);
  }

  private Path newDraft(String kind) throws IOException {
    return Files.createTempFile(
        directory,
        "." + kind + SUFFIX + ".",
        ".draft",
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
  }

  @Override
  public void close() throws IOException {
    for (Draft draft : drafts.values()) {
      try {
        draft.writer().close();
      } finally {
        Files.deleteIfExists(draft.path());
      }
    }
  }
}
