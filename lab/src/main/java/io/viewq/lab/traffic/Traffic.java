package io.viewq.lab.traffic;

import io.viewq.admin.connect.Credentials;
import io.viewq.client.ViewqClient;
import io.viewq.cluster.config.Address;
import io.viewq.lab.history.Entry.Exchange;
import io.viewq.lab.history.Recorder;
import io.viewq.protocol.wire.GetWorker;
import io.viewq.protocol.wire.ListQueues;
import io.viewq.protocol.wire.ListTasks;
import io.viewq.protocol.wire.ReadEvents;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.TaskPage;
import io.viewq.protocol.wire.TaskState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The recording fleet. Half of its devices use the Java client, and half plain HTTP. */
public final class Traffic implements AutoCloseable {
  /** After this time on a healthy cluster, no task is delayed. */
  public static final Duration DELAYS_END =
      Duration.ofMillis(RandomRequests.MAX_DELAY_MILLIS + 1_500);

  /** One of that zone alone, and one of all zones for each of Java and HTTP. */
  public static final int READERS_PER_ZONE = 3;

  private static final int JAVA_CLIENTS = 8;
  private static final int PAGE = 50;

  /**
   * A fleet's size.
   *
   * @param rate the requests a second that it aims for, deliberate retries aside
   * @param hasAisles whether tasks have several locks, and locks a capacity
   */
  public record Load(int zones, int devices, int rate, boolean hasAisles) {
    public Load {
      if (zones < 1 || devices < zones || rate < 1) {
        throw new IllegalArgumentException(
            "a fleet needs a zone, a device for each zone, and a rate above 0");
      }
    }
  }

  private final Wire wire;
  private final DeviceThreads crew;
  private final Retrier retrier;
  private final List<Site> sites = new ArrayList<>();
  private final List<String> zones = new ArrayList<>();
  private final List<FeedReader> readers = new ArrayList<>();

  public Traffic(
      List<Address> nodes, Credentials credentials, Duration retryWindow, Recorder recorder) {
    wire = new Wire(nodes, credentials, recorder);
    crew = new DeviceThreads(recorder);
    retrier = new Retrier(wire, crew, retryWindow);
  }

  /**
   * Starts the devices, in zones that the cluster has never seen. Those are spread over the shared
   * groups and the cluster's sites of these names.
   */
  public void start(Load load, List<String> siteNames, boolean isAtLevel3, SplittableRandom dice) {
    String prefix =
        "faults-" + Long.toString(System.currentTimeMillis(), Character.MAX_RADIX) + "-";
    List<String> prefixes =
        Stream.concat(siteNames.stream().map(name -> name + "-" + prefix), Stream.of(prefix))
            .limit(load.zones())
            .toList();
    List<ViewqClient> clients = Stream.generate(wire::newClient).limit(JAVA_CLIENTS).toList();
    Device.Tools tools = new Device.Tools(wire, crew, retrier);
    Duration perRequest = Duration.ofSeconds(load.devices()).dividedBy(load.rate());
    double harmonic = IntStream.rangeClosed(1, load.zones()).mapToDouble(rank -> 1.0 / rank).sum();
    for (int rank = 1; rank <= load.zones(); rank++) {
      Site site =
          new Site(prefixes.get((rank - 1) % prefixes.size()) + rank, isAtLevel3, load.hasAisles());
      sites.add(site);
      zones.add(site.zone);
      Request ofZone = site.request().setReadEvents(ReadEvents.getDefaultInstance()).build();
      readers.add(
          new FeedReader(wire, rank % 2 == 0 ? clients.getFirst() : null, ofZone, dice.split()));
      List<Device> devices = new ArrayList<>();
      for (int i = 0; i < Math.max(1, Math.round(load.devices() / harmonic / rank)); i++) {
        ViewqClient client = i % 2 == 0 ? clients.get(dice.nextInt(JAVA_CLIENTS)) : null;
        devices.add(new Device(tools, site, client, dice.split()));
      }
      crew.start(
          () -> {
            devices.getFirst().configureZone();
            devices.forEach(device -> crew.start(() -> device.run(perRequest)));
          });
    }
    for (String each : prefixes) {
      Request ofAll =
          Request.newBuilder().setReadEvents(ReadEvents.newBuilder().setZonePrefix(each)).build();
      readers.add(new FeedReader(wire, wire.newClient(), ofAll, dice.split()));
      readers.add(new FeedReader(wire, null, ofAll, dice.split()));
    }
    readers.forEach(reader -> crew.start(() -> reader.follow(crew)));
    LargeWaves waves = new LargeWaves(wire, prefix, dice.split());
    zones.add(waves.zone);
    crew.start(() -> waves.run(crew));
  }

  public List<String> zones() {
    return List.copyOf(zones);
  }

  /** Ends the load, and returns whether every operation was decided within the limit. */
  public boolean finish(Duration limit) throws InterruptedException {
    return crew.finish(limit);
  }

  /** Reads each zone through each node, and returns whether they answered within the limit. */
  public boolean readEverything(Duration limit) throws InterruptedException {
    for (Site site : sites) {
      IntStream.rangeClosed(1, wire.nodes()).forEach(node -> crew.start(() -> read(site, node)));
    }
    return crew.finish(limit);
  }

  /** Has each reader of events catch up, and returns whether they did within the limit. */
  public boolean readFeeds(Duration limit) throws InterruptedException {
    readers.forEach(reader -> crew.start(reader::catchUp));
    return crew.finish(limit);
  }

  private void read(Site site, int node) throws InterruptedException {
    for (String queue : Site.QUEUES) {
      for (TaskState state : Site.UNFINISHED) {
        ListTasks.Builder list =
            ListTasks.newBuilder().setQueue(queue).setState(state).setLimit(PAGE);
        TaskPage page;
        do {
          page = read(node, site.request().setListTasks(list)).getTasks();
          list.setAfter(page.getNext());
        } while (page.hasNext());
      }
    }
    for (String worker : site.workers) {
      read(node, site.request().setGetWorker(GetWorker.newBuilder().setWorker(worker)));
    }
    read(node, site.request().setListQueues(ListQueues.getDefaultInstance()));
  }

  private Reply read(int node, Request.Builder request) throws InterruptedException {
    while (true) {
      Exchange exchange = wire.insist(node, request.build());
      if (exchange.node() == node) {
        return exchange.reply();
      }
    }
  }

  @Override
  public void close() {
    crew.interruptAll();
    wire.close();
  }
}
