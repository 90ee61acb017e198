package io.viewq.bench.wide;

import io.viewq.client.Call;
import io.viewq.lab.stage.EventReader;
import io.viewq.protocol.Limits;
import io.viewq.protocol.wire.EventPage;
import io.viewq.protocol.wire.NewTask;
import io.viewq.protocol.wire.ReadEvents;
import io.viewq.protocol.wire.Where;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;

/** Times what goes through many tasks or events: a wave's update or recall, and a reader. */
final class LongWalk {
  private static final int WAVE_TASKS = 50_000;
  private static final int PRIORITIES = 5;
  private static final int FEED_ZONES = 64;
  private static final int FEED_TASKS_PER_ZONE = 8_000;

  enum Kind {
    UPDATE,
    RECALL,
    ZONE_EVENTS,
    ALL_EVENTS,
    HTTP_EVENTS
  }

  private interface Walking {
    /** Returns the number of tasks or events. */
    long run() throws IOException, InterruptedException;
  }

  private final Site site;
  private final double scale;
  private final List<Plot> feedPlots = new ArrayList<>();
  private final List<Long> nanos = new ArrayList<>();
  private final List<Long> cpuNanos = new ArrayList<>();

  LongWalk(Site site, double scale) {
    this.site = site;
    this.scale = scale;
  }

  /** Returns the medians of the rounds, in words. As many rounds before them warm up. */
  String run(Kind kind, int rounds) throws IOException, InterruptedException {
    long count = 0;
    for (int round = -rounds; round < rounds; round++) {
      if (round == 0) {
        nanos.clear();
        cpuNanos.clear();
      }
      count =
          switch (kind) {
            case UPDATE, RECALL -> changeWave(kind);
            case ZONE_EVENTS, ALL_EVENTS, HTTP_EVENTS -> readEvents(kind);
          };
    }
    return String.format(
        Locale.ROOT,
        "%,d in %.0f ms, with %.0f CPU-ms of all nodes",
        count,
        medianMillis(nanos),
        medianMillis(cpuNanos));
  }

  private long changeWave(Kind kind) throws IOException, InterruptedException {
    Plot plot = new Plot(site.client().zone("waves"), scale);
    String tag = UUID.randomUUID().toString().substring(0, 8);
    int tasks = plot.scaled(WAVE_TASKS);
    plot.fill(tag, tasks, number -> task(tag, number));
    Where wave = Where.newBuilder().setTag(tag).build();
    return time(
        tasks,
        () ->
            kind == Kind.UPDATE
                ? plot.keeper().reprioritizeAll(wave, PRIORITIES).run()
                : plot.keeper().cancelAll(wave).run().getCancelled());
  }

  private long readEvents(Kind kind) throws IOException, InterruptedException {
    while (feedPlots.size() < FEED_ZONES) {
      Plot plot = new Plot(site.client().zone("feed-" + feedPlots.size()), scale);
      plot.fill(Plot.QUEUE, plot.scaled(FEED_TASKS_PER_ZONE), number -> task("wave", number));
      feedPlots.add(plot);
    }
    long events = (long) FEED_ZONES * feedPlots.getFirst().scaled(FEED_TASKS_PER_ZONE);
    return time(
        events,
        switch (kind) {
          case ZONE_EVENTS ->
              () -> feedPlots.stream().mapToLong(it -> readAll(it.zone()::events, "")).sum();
          case ALL_EVENTS -> () -> readAll(site.client()::events, "feed-");
          default -> this::readOverHttp;
        });
  }

  private static long readAll(Function<ReadEvents, Call<EventPage>> read, String zonePrefix) {
    ReadEvents.Builder from =
        ReadEvents.newBuilder().setZonePrefix(zonePrefix).setLimit(Limits.EVENTS_PER_PAGE);
    long events = 0;
    EventPage page;
    do {
      page = read.apply(from.build()).run();
      events += page.getEventsCount();
      from.setAfter(page.getNext());
    } while (page.getMore() || page.getUnavailableGroupsCount() > 0);
    return events;
  }

  private long readOverHttp() throws IOException, InterruptedException {
    try (EventReader reader =
        new EventReader(site.cluster().addresses(), site.cluster().credentials())) {
      reader.limitTo("feed-");
      long events = 0;
      EventReader.Page page;
      do {
        page = reader.next(Duration.ZERO);
        events += page.events().size();
      } while (page.more() || !page.unavailableGroups().isEmpty());
      return events;
    }
  }

  private long time(long expected, Walking walking) throws IOException, InterruptedException {
    Duration cpuBefore = site.cluster().usage().cpu();
    long startNanos = System.nanoTime();
    long count = walking.run();
    nanos.add(System.nanoTime() - startNanos);
    cpuNanos.add(site.cluster().usage().cpu().minus(cpuBefore).toNanos());
    WrongAnswer.unless(count == expected, "a walk meets each task or event once");
    return count;
  }

  /** Three tasks in ten have a lock, and half of the ids are UUIDs. */
  private static NewTask.Builder task(String tag, int number) {
    NewTask.Builder task =
        Plot.task()
            .setId(number % 2 == 0 ? UUID.randomUUID().toString() : tag + "-" + number)
            .setTag(tag)
            .setPriority(ThreadLocalRandom.current().nextInt(PRIORITIES));
    return number % 10 < 3 ? task.setLock("pallet-" + task.getId()) : task;
  }

  private static double medianMillis(List<Long> nanos) {
    return nanos.stream().sorted().toList().get(nanos.size() / 2) / 1e6;
  }
}
