package io.viewq.lab.driver;

import static java.util.Objects.requireNonNull;

import io.viewq.admin.local.Usage;
import io.viewq.cluster.config.Address;
import io.viewq.lab.link.Connector;
import io.viewq.lab.load.Exchange;
import io.viewq.lab.load.Fleet;
import io.viewq.lab.load.Verdict;
import io.viewq.lab.load.ZoneShare;
import io.viewq.lab.measure.Loading;
import io.viewq.lab.measure.Sample;
import io.viewq.protocol.Zones;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs a fleet in this process. */
public final class InProcess implements Workforce {
  private final Duration batch;
  private final Map<String, Integer> groupsByZone = new HashMap<>();
  private @Nullable Double rate;
  private @Nullable Connector connector;
  private @Nullable Fleet fleet;
  private Fleet.Load load = () -> {};

  /** An open loop sends its operations in batches that far apart. */
  public InProcess(Duration batch) {
    this.batch = batch;
  }

  @Override
  public void connect(Order order) throws IOException, InterruptedException {
    rate = order.rate();
    for (ZoneShare share : order.assignment().shares()) {
      groupsByZone.put(share.zone(), Zones.groupOf(share.zone(), order.groups()));
    }
    List<Address> nodes = order.nodes().stream().map(Address::parse).toList();
    connector =
        order.access().connect(nodes, order.credentials().load(), order.assignment().devices());
    fleet = new Fleet(order.assignment(), connector, Driver.PATIENCE);
  }

  @Override
  public Loading load() throws IOException, InterruptedException {
    return Loading.of(fleet());
  }

  @Override
  public void begin(Consumer<Sample> observer) {
    Consumer<Exchange> sampler =
        exchange ->
            observer.accept(Sample.of(exchange, requireNonNull(groupsByZone.get(exchange.zone()))));
    load = rate == null ? fleet().saturate(sampler) : fleet().offer(rate, batch, sampler);
  }

  @Override
  public Usage usage() throws IOException {
    return Usage.of(ProcessHandle.current());
  }

  @Override
  public Verdict stop() throws InterruptedException {
    load.stop();
    fleet().leaveBacklog();
    return fleet().audit();
  }

  Verdict verdictSoFar() {
    return fleet().verdictSoFar();
  }

  @Override
  public void close() {
    if (connector != null) {
      connector.close();
    }
  }

  private Fleet fleet() {
    return requireNonNull(fleet);
  }
}
