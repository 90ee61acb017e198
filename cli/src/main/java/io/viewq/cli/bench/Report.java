package io.viewq.cli.bench;

import io.viewq.fleet.cluster.Meter;
import io.viewq.fleet.driver.Part;
import io.viewq.fleet.link.Credentials;
import io.viewq.fleet.load.Verdict;
import io.viewq.fleet.measure.Figures;
import io.viewq.fleet.measure.Loading;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The outcome of a run; {@code --json} prints it as it stands.
 *
 * @param viewChanges in all groups, warm-up included
 * @param servers known only for a cluster that the bench started
 * @param nodes likewise
 * @param driver what the bench itself used, which shows whether it was the bottleneck
 */
record Report(
    boolean passed,
    Plan plan,
    Part part,
    Credentials.Security security,
    Loading loading,
    Figures figures,
    int viewChanges,
    @Nullable Cost servers,
    List<Meter.Cost> nodes,
    Cost driver,
    Verdict check) {}
