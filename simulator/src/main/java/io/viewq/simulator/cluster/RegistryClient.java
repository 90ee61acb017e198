package io.viewq.simulator.cluster;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.viewq.cluster.config.ConfigException;
import io.viewq.cluster.topology.MapChange;
import io.viewq.cluster.topology.Member;
import io.viewq.cluster.topology.Proposal;
import io.viewq.cluster.topology.ProposalResult;
import io.viewq.cluster.topology.Topology;
import io.viewq.node.directory.MapQuestions;
import io.viewq.node.directory.MapSource;
import io.viewq.node.directory.Register;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * A process's dealings with the {@link Registry}, whose news comes late and out of order. It never
 * delays or forbids a founding, so that only the groups' own rules prevent a second one.
 */
final class RegistryClient implements MapSource {
  private static final int POLL_MILLIS = 100;

  private final SimulatedProcess process;
  private final Node node;
  private final Registry registry;
  private final MapQuestions questions = new MapQuestions();

  RegistryClient(SimulatedProcess process) {
    this.process = process;
    this.node = process.node;
    this.registry = node.cluster.registry();
  }

  void start() {
    if (!node.cluster.setup().isPlaced()) {
      process.newCpuLane().every(POLL_MILLIS, this::poll);
    }
  }

  private void poll() {
    if (node.reachesRegistry()) {
      if (map().find(node.id()).filter(self -> self.state() == Member.State.JOINING).isPresent()) {
        report(new MapChange.Started(node.id()));
      }
      questions.tick(map(), _ -> completedFuture(new ProposalResult.Noted(registry.version())));
      Consumer<Node> news = registry.news();
      Runnable hear = () -> process.ifAlive(() -> news.accept(node));
      node.world.scheduler().afterMillis(node.dice.spread(1, 5 * POLL_MILLIS), hear);
    }
  }

  @Override
  public Topology map() {
    return node.map();
  }

  @Override
  public Topology firstMap() {
    return registry.firstMap(node.config);
  }

  @Override
  public boolean isInTouch() {
    return true;
  }

  @Override
  public long ask() {
    return questions.ask();
  }

  @Override
  public boolean isAnswered(long ticket) {
    return questions.isAnswered(ticket);
  }

  @Override
  public void report(MapChange.Report report) {
    if (node.reachesRegistry()) {
      registry.take(report);
    }
  }

  @Override
  public CompletableFuture<ProposalResult> propose(Proposal proposal) {
    if (!node.getsGrants()) {
      return completedFuture(new ProposalResult.Unavailable());
    }
    try {
      registry.take((MapChange.Report) proposal.change());
      return completedFuture(new ProposalResult.Noted(registry.version()));
    } catch (ConfigException e) {
      return completedFuture(new ProposalResult.Refused(String.valueOf(e.getMessage())));
    }
  }

  @Override
  public CompletableFuture<List<MapChange.NodeProgram>> askPrograms() {
    throw new IllegalStateException("no simulated cluster is restored from a backup");
  }

  @Override
  public boolean forbidsFounding(int group) {
    return false;
  }

  @Override
  public Optional<String> foundingAwaits(int group, Topology followed, boolean hasData) {
    return Optional.empty();
  }

  @Override
  public Register seat(Register.Seat seat) {
    throw new IllegalStateException("no simulated node has a seat in the directory");
  }

  @Override
  public void unseat(Runnable then) {
    throw new IllegalStateException("no simulated node has a seat in the directory");
  }
}
