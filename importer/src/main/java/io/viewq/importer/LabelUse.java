package io.viewq.importer;

import static io.viewq.admin.CommandException.usage;

import io.viewq.client.ViewqClient;
import io.viewq.protocol.Limits;
import io.viewq.protocol.wire.Found;
import io.viewq.protocol.wire.Label;
import io.viewq.protocol.wire.LabelInfo;
import io.viewq.protocol.wire.QueueInfo;
import io.viewq.protocol.wire.Search;
import io.viewq.protocol.wire.Sought;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Lets a label name one file. A made-up id changes with its row, so an edited file would add its
 * changed rows a second time. Each queue remembers the hash of the file behind each of its labels.
 */
public final class LabelUse {
  private final ViewqClient client;
  private final Duration timeout;
  private final TaskReader reader;
  private final MadeUpIds ids;

  /** What the file's queues knew of the label before anything was sent, if anything. */
  private final Map<Destination, LabelInfo> earlier = new HashMap<>();

  private final SortedSet<Integer> unavailableGroups = new TreeSet<>();

  public LabelUse(ViewqClient client, Duration timeout, MadeUpIds ids) {
    this.client = client;
    this.timeout = timeout;
    this.reader = new TaskReader(client::zone, timeout);
    this.ids = ids;
  }

  /**
   * Refuses the file if the label names another, in any queue that an edit could have taken a row
   * from. That may be any in its zones if rows give their queues, and any at all if they give their
   * zones.
   *
   * @return the groups that could not be asked. A site that is cut off must still import its files.
   */
  public SortedSet<Integer> refuseIfTaken(RowIntake.Contents file) {
    file.queues().forEach(queue -> read(queue, label -> earlier.put(queue, label)));
    reader.finish();
    // One match is enough. Release 0.4.0 let a file grow, and told only the queues that gained
    // rows.
    List<Long> matches =
        earlier.values().stream().map(LabelInfo::getFile).filter(ids::isHashOfFile).toList();
    matches.forEach(ids::continueImportOf);
    if (matches.isEmpty()) {
      earlier.keySet().forEach(this::refuse);
      searchElsewhere(file.named(), file.queues());
    }
    return unavailableGroups;
  }

  /**
   * Returns what has a batch stopped if another file takes the label meanwhile. Any thread may call
   * this after the check.
   */
  Label labelFor(Destination to) {
    return Label.newBuilder()
        .setName(ids.labelHash())
        .setFile(ids.fileHash())
        .setTasksSeen(earlier.getOrDefault(to, LabelInfo.getDefaultInstance()).getTasks())
        .build();
  }

  private void searchElsewhere(Set<Destination> named, Set<Destination> queues) {
    if (named.stream().anyMatch(to -> !to.zone().isEmpty())) {
      search("", other -> !queues.contains(other));
    } else if (named.stream().anyMatch(to -> !to.queue().isEmpty())) {
      String zone = queues.iterator().next().zone();
      search(zone, other -> other.zone().equals(zone) && !queues.contains(other));
    }
  }

  private void search(String zonePrefix, Predicate<Destination> isSought) {
    Search.Builder search =
        Search.newBuilder()
            .setSought(Sought.ALL_QUEUES)
            .setZonePrefix(zonePrefix)
            .setLimit(Limits.TASKS_PER_REQUEST);
    Found page;
    do {
      page = client.search(search.build()).deadline(timeout).run();
      unavailableGroups.addAll(page.getUnavailableGroupsList());
      for (QueueInfo queue : page.getQueuesList()) {
        Destination other = new Destination(queue.getZone(), queue.getQueue());
        if (isSought.test(other)) {
          read(other, label -> refuseIfOfAnother(other, label));
        }
      }
      search.setAfter(page.getNext());
    } while (page.hasNext());
    reader.finish();
  }

  /** Hands over what the queue knows of the label, unless that is nothing. */
  private void read(Destination queue, Consumer<LabelInfo> then) {
    reader.ask(
        queue.zone(),
        zone -> zone.label(queue.queue(), ids.labelHash()),
        label -> {
          if (label.getTasks() > 0) {
            then.accept(label);
          }
        });
  }

  private void refuseIfOfAnother(Destination queue, LabelInfo label) {
    if (!ids.isHashOfFile(label.getFile())) {
      refuse(queue);
    }
  }

  private void refuse(Destination queue) {
    throw usage(
        "nothing was imported, since the label '%s' names another file, which went to the queue '%s' of %s. A changed file needs a new --label, or ids in place of one. Either adds every row, so first take out those that are in already. To finish the earlier import, give its file with the rows and columns as they were."
            .formatted(ids.label(), queue.queue(), queue.zone()));
  }
}
