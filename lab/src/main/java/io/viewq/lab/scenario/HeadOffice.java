package io.viewq.lab.scenario;

import io.viewq.admin.ClusterException;
import io.viewq.client.ViewqClient;
import io.viewq.cluster.config.Address;
import io.viewq.lab.load.Workload;
import io.viewq.lab.office.FeedCheck;
import io.viewq.lab.office.TaskSender;
import io.viewq.lab.stage.Bulk;
import io.viewq.lab.stage.EventReader;
import io.viewq.lab.stage.Script;
import io.viewq.lab.stage.Stage;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;

/**
 * Runs no devices, but sends tasks to all sites of a running cluster, and reads all their events.
 * Other benches load the sites, and someone else injects the faults.
 */
enum HeadOffice implements Script {
  FEED_FOR_EACH_SITE,
  ONE_FEED;

  @Override
  public void play(Stage stage) throws IOException, InterruptedException {
    Map<String, List<Address>> sites = stage.sites();
    if (sites.isEmpty()) {
      throw new ClusterException(
          "a head office needs a cluster with sites; see 'viewq init --sites'");
    }
    List<Address> all = sites.values().stream().flatMap(List::stream).toList();
    Thread.sleep(Instant.now().until(stage.setup().measureFrom()));
    Instant end = Instant.now().plus(stage.setup().duration());
    ExecutorService threads = Executors.newCachedThreadPool(Thread.ofPlatform().daemon().factory());
    try (ViewqClient client =
        stage.credentials().javaClient(all.stream().map(Address::toString).toList()).build()) {
      Map<String, Future<FeedCheck.Result>> feeds = new TreeMap<>();
      (this == ONE_FEED ? Map.of("", all) : sites)
          .forEach(
              (site, nodes) -> {
                EventReader reader = new EventReader(nodes, stage.credentials());
                FeedCheck feed = new FeedCheck(client, reader, site.isEmpty() ? "" : site + "-");
                feeds.put(site, threads.submit(() -> feed.followUntil(end)));
              });
      Map<String, Future<TaskSender.Result>> senders = new TreeMap<>();
      for (String site : sites.keySet()) {
        senders.put(site, threads.submit(() -> send(stage, client, site, end)));
      }
      Thread.sleep(Instant.now().until(end));
      scoreSenders(stage, awaitAll("the tasks for ", senders));
      scoreFeeds(stage, awaitAll("the feed ", feeds));
    } finally {
      threads.shutdownNow();
    }
  }

  private static TaskSender.Result send(Stage stage, ViewqClient client, String site, Instant end)
      throws InterruptedException {
    Workload workload = stage.setup().workload();
    List<String> zones =
        IntStream.rangeClosed(1, workload.zones()).mapToObj(zone -> site + "-" + zone).toList();
    return new TaskSender(client, zones, Bulk.payload(workload.payloadBytes()))
        .sendUntil(end, (double) stage.setup().rate() / stage.sites().size());
  }

  private static <T> List<T> awaitAll(String what, Map<String, Future<T>> bySite)
      throws IOException, InterruptedException {
    List<T> results = new ArrayList<>();
    for (Map.Entry<String, Future<T>> site : bySite.entrySet()) {
      results.add(Stage.await((what + site.getKey()).strip(), site.getValue()));
    }
    return results;
  }

  private static void scoreSenders(Stage stage, List<TaskSender.Result> results) {
    stage
        .gauge("tasks enqueued")
        .atLeast(1)
        .count(results.stream().mapToLong(TaskSender.Result::sent).sum());
    stage
        .gauge("enqueues in doubt, and sent again")
        .count(results.stream().mapToLong(TaskSender.Result::doubts).sum());
    for (TaskSender.Result result : results) {
      stage.gauge("each site's longest enqueue, ms").count(result.longestMillis());
      stage.check(
          result.stored() == result.sent(), "a site has other tasks than were sent: " + result);
    }
  }

  private static void scoreFeeds(Stage stage, List<FeedCheck.Result> results) {
    long events = results.stream().mapToLong(FeedCheck.Result::events).sum();
    stage.gauge("events checked").atLeast(1).count(events);
    stage.countChecked(events);
    for (FeedCheck.Result result : results) {
      stage.gauge("each feed's longest lag, ms").count(result.oldestMillis());
      result.complaints().forEach(complaint -> stage.check(false, complaint));
    }
  }
}
