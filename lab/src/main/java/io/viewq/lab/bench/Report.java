package io.viewq.lab.bench;

import io.viewq.admin.connect.Credentials;
import io.viewq.lab.cluster.Meter;
import io.viewq.lab.driver.Part;
import io.viewq.lab.load.Verdict;
import io.viewq.lab.measure.Figures;
import io.viewq.lab.measure.Loading;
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
