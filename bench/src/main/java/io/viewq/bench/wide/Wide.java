package io.viewq.bench.wide;

import io.viewq.admin.local.Launcher;
import io.viewq.admin.local.LocalCluster;
import io.viewq.cli.text.Table;
import io.viewq.client.ViewqException;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionException;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The command {@code bench/wide}. */
@Command(
    name = "bench/wide",
    sortOptions = false,
    showDefaultValues = true,
    description = {
      "Times every verb on unusual shapes, then waves, feeds and bulk loads, on a fresh local cluster.",
      "Exits with 0 only if every answer was right and no view changed."
    })
public final class Wide implements Callable<Integer> {
  private static final int WARM_UP_ROUNDS_PER_ROUND = 3;
  private static final int ROUNDS_PER_WALK = 6;

  @Option(
      names = "--shapes",
      split = ",",
      arity = "0..1",
      description = "Of ${COMPLETION-CANDIDATES}.",
      showDefaultValue = CommandLine.Help.Visibility.NEVER)
  private List<Shape> shapes = List.of(Shape.values());

  @Option(names = "--doors", split = ",", description = "The interfaces to time.")
  private List<Door.Kind> doors = List.of(Door.Kind.values());

  @Option(names = "--walks", split = ",", arity = "0..1", description = "Waves and feeds to time.")
  private List<LongWalk.Kind> walks = List.of(LongWalk.Kind.values());

  @Option(names = "--loads", split = ",", arity = "0..1", description = "The ways to load in bulk.")
  private List<BulkLoad.Way> loads = List.of(BulkLoad.Way.values());

  @Option(names = "--rounds", description = "Tours through each door; the command line makes one.")
  private int rounds = 30;

  @Option(names = "--tasks", description = "In each bulk load.")
  private int tasks = 10_000_000;

  @Option(names = "--scale", description = "Multiplies the sizes of the shapes.")
  private double scale = 1;

  @Option(names = "--nodes", description = "In the cluster.")
  private int nodes = LocalCluster.Shape.DEFAULT.nodes();

  @Option(names = "--secure", description = "Use TLS and tokens.")
  private boolean secure;

  @Option(names = "--data", description = "A directory on the disk to measure.")
  private Path data = LocalCluster.SCRATCH;

  @Option(names = "--launcher", description = "Run the nodes and commands of another build.")
  private @Nullable Path launcher;

  @Option(names = "--help", usageHelp = true, description = "Show this help.")
  @SuppressWarnings("unused") // Picocli reads it.
  private boolean help;

  private interface Trial {
    /** Returns what it measured, in words. */
    String run() throws IOException, InterruptedException;
  }

  private final PrintWriter out;
  private boolean isFlawless = true;

  private Wide(PrintWriter out) {
    this.out = out;
  }

  public static void main(String[] arguments) {
    PrintWriter out = new PrintWriter(System.out, true, System.out.charset());
    System.exit(
        new CommandLine(new Wide(out))
            .setCaseInsensitiveEnumValuesAllowed(true)
            .execute(arguments));
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    LocalCluster.Shape usual = LocalCluster.Shape.DEFAULT;
    LocalCluster.Shape size =
        new LocalCluster.Shape(nodes, usual.groups(), secure, usual.retryWindow());
    Launcher build = launcher == null ? Launcher.current() : Launcher.of(launcher);
    try (Site site = Site.start(build, data, size)) {
      if (!shapes.isEmpty()) {
        warmUp(site);
      }
      for (Shape shape : shapes) {
        if (shape == Shape.ALONE) {
          report(shape.name(), () -> tour(site, shape));
        } else {
          report(shape.name(), () -> watched(site, shape.name(), () -> tour(site, shape)));
        }
      }
      LongWalk walk = new LongWalk(site, scale);
      for (LongWalk.Kind kind : walks) {
        report(kind.name(), () -> walk.run(kind, Math.ceilDiv(rounds, ROUNDS_PER_WALK)));
      }
      for (BulkLoad.Way way : loads) {
        report(
            "load by " + way,
            () -> watched(site, way.name(), () -> new BulkLoad(site, tasks).run(way)));
      }
    }
    return isFlawless ? 0 : 1;
  }

  private void warmUp(Site site) throws IOException, InterruptedException {
    for (int round = 0; round < WARM_UP_ROUNDS_PER_ROUND * rounds; round++) {
      Plot plot = new Plot(site.client().zone("warm-up-" + round), scale);
      for (Door.Kind kind : List.of(Door.Kind.JAVA, Door.Kind.HTTP)) {
        new Tour(plot, Shape.ALONE, Door.of(kind, site), new Timings()).run();
      }
    }
  }

  private void report(String name, Trial trial) throws InterruptedException {
    try {
      out.printf("%s: %s%n%n", name, trial.run());
    } catch (WrongAnswer | ViewqException | CompletionException | IOException e) {
      isFlawless = false;
      out.printf("%s: FAILED: %s%n%n", name, e);
    }
  }

  private String watched(Site site, String zone, Trial trial)
      throws IOException, InterruptedException {
    try (Bystander bystander = new Bystander(site.cluster(), zone)) {
      String measured = trial.run();
      Bystander.Sight sight = bystander.finish();
      isFlawless &= sight.viewChanges().isEmpty();
      return measured + "; " + sight;
    }
  }

  private String tour(Site site, Shape shape) throws IOException, InterruptedException {
    Plot plot = new Plot(site.client().zone(shape.name()), scale);
    long startNanos = System.nanoTime();
    Shape.Encore encore = shape.build(plot);
    double buildSeconds = (double) (System.nanoTime() - startNanos) / 1e9;
    Map<Door.Kind, Timings> timings = new EnumMap<>(Door.Kind.class);
    for (Door.Kind kind : doors) {
      Tour tour =
          new Tour(
              plot, shape, Door.of(kind, site), timings.computeIfAbsent(kind, _ -> new Timings()));
      for (int round = 0; round < (kind == Door.Kind.CLI ? 1 : rounds); round++) {
        tour.run();
      }
    }
    encore.play(timings.computeIfAbsent(Door.Kind.JAVA, _ -> new Timings()));
    print(shape, timings);
    return String.format(Locale.ROOT, "built in %.1f s", buildSeconds);
  }

  private void print(Shape shape, Map<Door.Kind, Timings> timings) {
    Stream<String> headings = timings.keySet().stream().map(Door.Kind::name);
    Table table =
        new Table(
            Stream.concat(Stream.of(shape + " (ms, median / longest)"), headings)
                .toArray(String[]::new));
    for (String verb :
        timings.values().stream().flatMap(door -> door.verbs().stream()).distinct().toList()) {
      Stream<String> cells = timings.values().stream().map(door -> door.describe(verb));
      table.row(Stream.concat(Stream.of(verb), cells).toArray());
    }
    table.print(out);
  }
}
