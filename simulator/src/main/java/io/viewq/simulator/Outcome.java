package io.viewq.simulator;

import static java.util.Objects.requireNonNull;

import io.viewq.simulator.check.CheckFailure;
import io.viewq.simulator.clients.Habits;
import io.viewq.simulator.clients.Workload;
import io.viewq.simulator.cluster.Cluster;
import io.viewq.simulator.cluster.EditedRegistry;
import io.viewq.simulator.cluster.Node;
import io.viewq.simulator.cluster.Setup;
import io.viewq.simulator.core.Dice;
import io.viewq.simulator.core.Trace;
import io.viewq.simulator.core.World;
import io.viewq.simulator.directory.DirectoryRun;
import io.viewq.simulator.directory.PromotionRun;
import io.viewq.simulator.directory.SiteLossRun;
import io.viewq.simulator.faults.Nemesis;
import java.util.SortedMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * How one seed's run ended.
 *
 * @param reached how often it met each kind of fault, view, reply and so on
 * @param failure null if it passed
 */
public record Outcome(
    long seed,
    long traceHash,
    long simulatedMillis,
    SortedMap<String, Long> reached,
    @Nullable Throwable failure) {
  /** The seeds from this one on draw clusters with sites. */
  public static final long FIRST_SEED_WITH_SITES = 1_000_000_000;

  /** The seeds from this one on split groups. */
  public static final long FIRST_SEED_WITH_SPLITS = 2_000_000_000;

  /** The seeds from this one on run the real directory, and lose it. */
  public static final long FIRST_SEED_WITH_DIRECTORY = 3_000_000_000L;

  /** The seeds from this one on also run it, and lose a site instead. */
  public static final long FIRST_SEED_WITH_SITE_LOSS = 3_500_000_000L;

  /** The seeds from this one on give sites standbys. */
  public static final long FIRST_SEED_WITH_STANDBYS = 4_000_000_000L;

  /** The seeds from this one on run the real directory, and promote a standby. */
  public static final long FIRST_SEED_WITH_PROMOTIONS = 5_000_000_000L;

  /**
   * So far into each range that does not run the directory, a hundred million seeds have aisles.
   */
  public static final long AISLES_OFFSET = 400_000_000;

  private static final long SEEDS_WITH_AISLES = 100_000_000;
  private static final int TRACE_LEAD_MILLIS = 3_000;

  /** Runs the cluster, clients and faults that the seed draws. */
  public static Outcome of(long seed, Trace.Printing printing) {
    World world = new World(seed, printing);
    Throwable failure = null;
    try {
      if (seed >= FIRST_SEED_WITH_PROMOTIONS) {
        new PromotionRun(world).run();
      } else if (seed >= FIRST_SEED_WITH_SITE_LOSS && seed < FIRST_SEED_WITH_STANDBYS) {
        new SiteLossRun(world).run();
      } else if (seed >= FIRST_SEED_WITH_DIRECTORY && seed < FIRST_SEED_WITH_SITE_LOSS) {
        new DirectoryRun(world).run();
      } else {
        run(world, seed);
      }
    } catch (RuntimeException | Error e) {
      failure = e;
    }
    Trace trace = world.trace();
    return new Outcome(seed, trace.hash(), world.scheduler().nowMillis(), trace.reached(), failure);
  }

  private static void run(World world, long seed) {
    Dice dice = world.newDice();
    Setup setup =
        seed >= FIRST_SEED_WITH_STANDBYS
            ? Setup.drawWithStandbys(dice)
            : seed >= FIRST_SEED_WITH_SPLITS
                ? Setup.drawWithSplits(dice)
                : seed >= FIRST_SEED_WITH_SITES ? Setup.drawWithSites(dice) : Setup.draw(dice);
    Simulation simulation = new Simulation(world, setup, Habits.draw(dice));
    Cluster cluster = simulation.cluster();
    Workload workload = new Workload(simulation.clients());
    long intoAisles = seed % FIRST_SEED_WITH_SITES - AISLES_OFFSET;
    if (intoAisles >= 0 && intoAisles < SEEDS_WITH_AISLES) {
      workload.addAisles();
    }
    Nemesis nemesis = new Nemesis(world, cluster, workload::feed);
    cluster.nodes().forEach(Node::start);
    workload.start();
    if (dice.chance(0.8)) {
      simulation.await("the groups are founded", 30_000, cluster::isWhole);
    }
    nemesis.start();
    int millis = nemesis.campaignMillis();
    if (cluster.registry() instanceof EditedRegistry registry) {
      if (seed >= FIRST_SEED_WITH_STANDBYS) {
        new StandbyOrders(world, setup, registry).schedule(millis);
      } else if (!setup.sites().added().isEmpty()) {
        new SiteAddition(world, setup, registry, simulation.clients(), workload).schedule(millis);
      }
      if (setup.sites().splits() > 0) {
        new SplitOrders(world, setup, registry).schedule(millis);
      }
      new RollingUpgrade(world, cluster, registry).schedule(millis);
    }
    world.scheduler().runFor(millis);
    nemesis.stop();
    workload.stop();
    simulation.finish();
  }

  /** Returns the same words for all failures that probably have one cause. */
  public String failureKind() {
    Throwable cause = requireNonNull(failure);
    while (cause.getCause() != null) {
      cause = cause.getCause();
    }
    if (cause instanceof CheckFailure check) {
      return check.kind();
    }
    String place =
        Stream.of(cause.getStackTrace())
            .map(StackTraceElement::toString)
            .filter(frame -> frame.startsWith("io.viewq") && !frame.contains("Invariant"))
            .findFirst()
            .orElse("an unknown place");
    return cause.getClass().getSimpleName() + " at " + place;
  }

  /** Returns the command that shows the last seconds before the failure. */
  public String replayCommand() {
    return "scripts/simulate --seeds %d --trace --from %d"
        .formatted(seed, Math.max(0, simulatedMillis - TRACE_LEAD_MILLIS));
  }
}
