package io.viewq.cli.bench;

import io.viewq.fleet.load.Verdict;
import io.viewq.fleet.measure.Figures;
import org.jspecify.annotations.Nullable;

/**
 * The outcome of a run; {@code --json} prints it as it stands.
 *
 * @param viewChanges in all groups, warm-up included
 * @param servers known only for a cluster that the bench started
 * @param driver what the bench itself used, which shows whether it was the bottleneck
 */
record Report(
    boolean passed,
    Plan plan,
    Figures figures,
    int viewChanges,
    @Nullable Cost servers,
    Cost driver,
    Verdict check) {}
