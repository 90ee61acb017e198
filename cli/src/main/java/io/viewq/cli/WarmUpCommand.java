package io.viewq.cli;

import io.viewq.admin.CommandException;
import io.viewq.admin.ExitCode;
import io.viewq.admin.local.Launcher;
import io.viewq.admin.local.LocalCluster;
import io.viewq.cli.warmup.NodeTraining;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/**
 * {@code viewq warm-up}. It runs the usual commands against a temporary node, or a fleet against a
 * temporary cluster, while the JVM records them. The launcher keeps the caches, and makes one call
 * for each.
 */
@Command(
    name = "warm-up",
    description = "Builds the caches with which commands and nodes start sooner.")
final class WarmUpCommand implements Callable<Integer> {
  private static final List<String> REHEARSAL =
      List.of(
          "enqueue z q 1 --id t --lock l",
          "claim z q",
          "lock z l",
          "task z t --json",
          "queues z",
          "overdue",
          "status",
          "status --json");

  enum Cache {
    COMMANDS,
    NODES
  }

  @Parameters(
      arity = "0..1",
      paramLabel = "commands|nodes",
      description = "Builds only that cache. A node that lacks its own builds it by itself.")
  private Cache cache = Cache.COMMANDS;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (cache == Cache.COMMANDS) {
      rehearseCommands();
      return ExitCode.OK.number();
    }
    String draft = System.getenv("VIEWQ_CACHE_DRAFT");
    if (draft == null) {
      throw new CommandException(ExitCode.USAGE, "write it as 'viewq warm-up nodes'");
    }
    NodeTraining.writeCache(Path.of(draft));
    return ExitCode.OK.number();
  }

  private static void rehearseCommands() throws IOException, InterruptedException {
    Path scratch = Path.of(System.getProperty("java.io.tmpdir"));
    try (LocalCluster cluster =
        LocalCluster.temporary(
            Launcher.current().shortLived(),
            scratch,
            new LocalCluster.Shape(1, 1, /* secure= */ true, Duration.ofMinutes(10)))) {
      cluster.start();
      PrintWriter discarded = new PrintWriter(Writer.nullWriter());
      for (String line : REHEARSAL) {
        String[] arguments =
            Stream.concat(
                    Stream.of(line.split(" ", -1)),
                    Stream.of("--cluster", cluster.directory().toString()))
                .toArray(String[]::new);
        if (Viewq.run(discarded, discarded, arguments) != ExitCode.OK.number()) {
          throw new CommandException(
              ExitCode.FAILED, "'viewq " + line + "' failed on a temporary node");
        }
      }
    }
  }
}
