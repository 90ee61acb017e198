package io.viewq.cli;

import io.viewq.admin.CommandException;
import io.viewq.admin.ExitCode;
import io.viewq.admin.local.Launcher;
import io.viewq.admin.local.LocalCluster;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import picocli.CommandLine.Command;

/**
 * {@code viewq warm-up}. It runs the usual commands against a temporary node, while the JVM records
 * the classes that they load. The launcher keeps the record.
 */
@Command(
    name = "warm-up",
    description = "Builds a cache with which the short commands start sooner.")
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

  @Override
  public Integer call() throws IOException, InterruptedException {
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
    return ExitCode.OK.number();
  }
}
