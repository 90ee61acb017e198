package io.viewq.simulator.bugs;

import io.viewq.simulator.bugs.Hunt.Depth;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The command behind {@code scripts/plant-bugs}. */
@Command(
    name = "scripts/plant-bugs",
    description = "Plants bugs, one at a time, and fails unless the simulator catches each.",
    sortOptions = false)
final class PlantBugs implements Callable<Integer> {
  private static final long PATIENCE_MINUTES = 30;

  /** Each JVM compiles the simulator anew, so a few wide searches cost less than many narrow. */
  private static final int THREADS_FOR_A_SEARCH = 4;

  @Parameters(paramLabel = "NAME", description = "Files of simulator/bugs. Default: all.")
  List<String> names = new ArrayList<>();

  @Option(names = "--last-seed", paramLabel = "N", description = "Default: 1000.")
  long lastSeed = 1_000;

  @Option(names = "--threads", paramLabel = "N", description = "Default: one for each core.")
  int threads = Runtime.getRuntime().availableProcessors();

  @Option(
      names = "--record",
      description = "Search for each bug's most telling catch, and save it in simulator/hints.txt.")
  boolean record;

  @Option(names = "--help", usageHelp = true, description = "Show this help.")
  boolean help;

  private final Path root = Path.of(System.getProperty("viewq.root"));
  private final Path scratch = Path.of(System.getProperty("viewq.scratch"));

  public static void main(String[] arguments) {
    CommandLine command =
        new CommandLine(new PlantBugs())
            .setExecutionExceptionHandler(
                (failure, _, _) -> {
                  System.err.println("plant-bugs: " + failure.getMessage());
                  return CommandLine.ExitCode.USAGE;
                });
    Thread endHunts =
        new Thread(() -> ProcessHandle.current().children().forEach(it -> it.destroy()));
    Runtime.getRuntime().addShutdownHook(endHunts);
    System.exit(command.execute(arguments));
  }

  @Override
  public Integer call() throws IOException, InterruptedException, ExecutionException {
    if (threads < 1 || lastSeed < 0) {
      throw new IllegalArgumentException("--threads must be at least 1, and --last-seed 0");
    }
    Map<Bug, Path> overlays = new LinkedHashMap<>();
    for (Bug bug : chosenBugs()) {
      overlays.put(bug, Overlay.compile(bug, root, scratch));
    }
    Path unchanged = Files.createDirectory(scratch.resolve("unchanged"));
    Optional<String> unplanted = hunt(unchanged, Depth.FIRST_CATCH, "", threads);
    if (unplanted.isPresent()) {
      throw new IllegalStateException("the unchanged code fails: " + unplanted.get());
    }
    System.out.printf("The unchanged code passes the scenarios and %d seeds.%n%n", lastSeed);

    System.out.printf("%-30s %-7s %s%n", "bug", "promise", "caught by");
    Hints hints = new Hints(root.resolve("simulator/hints.txt"));
    Map<Bug, Path> survivors = overlays;
    if (!record) {
      survivors = huntAll(survivors, Depth.HINT, hints);
    }
    survivors = huntAll(survivors, record ? Depth.BEST_CATCH : Depth.FIRST_CATCH, hints);
    survivors.keySet().forEach(bug -> print(bug, "SURVIVED"));
    if (record) {
      hints.save(Bug.readAll(root));
    }
    System.out.printf("%n%d of %d bugs survived%n", survivors.size(), overlays.size());
    return survivors.isEmpty() ? 0 : 1;
  }

  private List<Bug> chosenBugs() throws IOException {
    List<Bug> all = Bug.readAll(root);
    for (String name : names) {
      if (all.stream().noneMatch(bug -> bug.name().equals(name))) {
        throw new IllegalArgumentException("there is no bug " + name + ", only " + all);
      }
    }
    return all.stream().filter(bug -> names.isEmpty() || names.contains(bug.name())).toList();
  }

  /** Prints each catch, and returns the bugs that are left. */
  private Map<Bug, Path> huntAll(Map<Bug, Path> overlays, Depth depth, Hints hints)
      throws InterruptedException, ExecutionException {
    int threadsEach =
        depth == Depth.HINT
            ? 1
            : Math.clamp(
                threads / Math.max(1, overlays.size()),
                Math.min(threads, THREADS_FOR_A_SEARCH),
                threads);
    ExecutorService pool = Executors.newFixedThreadPool(threads / threadsEach);
    Map<Bug, Future<Optional<String>>> hunts = new LinkedHashMap<>();
    overlays.forEach(
        (bug, classes) -> {
          String hint = hints.of(bug);
          hunts.put(bug, pool.submit(() -> hunt(classes, depth, hint, threadsEach)));
        });
    pool.shutdown();

    Map<Bug, Path> left = new LinkedHashMap<>(overlays);
    for (Map.Entry<Bug, Future<Optional<String>>> hunt : hunts.entrySet()) {
      Optional<String> caught = hunt.getValue().get();
      if (caught.isPresent()) {
        print(hunt.getKey(), caught.get());
        hints.put(hunt.getKey(), caught.get());
        left.remove(hunt.getKey());
      }
    }
    return left;
  }

  private static void print(Bug bug, String fate) {
    System.out.printf("%-30s %-7d %s%n", bug, bug.promise(), fate);
  }

  /** Returns what caught the overlay's bug. A hunt that crashes or hangs has caught nothing. */
  private Optional<String> hunt(Path overlay, Depth depth, String hint, int processors)
      throws IOException, InterruptedException {
    Path verdict = overlay.resolve("verdict");
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:ActiveProcessorCount=" + processors,
                // A hint takes seconds, too short for the optimising compiler to pay.
                "-XX:TieredStopAtLevel=" + (depth == Depth.HINT ? 1 : 4),
                "-XX:+UseParallelGC",
                "-Xmx2g",
                "--sun-misc-unsafe-memory-access=allow",
                "-cp",
                overlay + File.pathSeparator + Overlay.REAL_CLASSES,
                Hunt.class.getName(),
                depth.name(),
                Long.toString(lastSeed),
                hint,
                verdict.toString())
            .inheritIO()
            .start();
    if (!process.waitFor(PATIENCE_MINUTES, TimeUnit.MINUTES) || process.exitValue() != 0) {
      throw new IllegalStateException("the run of " + overlay.getFileName() + " gave no verdict");
    }
    return Optional.of(Files.readString(verdict)).filter(text -> !text.isEmpty());
  }
}
