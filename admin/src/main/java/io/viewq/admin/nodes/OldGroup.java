package io.viewq.admin.nodes;

import static java.util.Comparator.comparing;
import static java.util.Objects.requireNonNullElse;

import com.google.protobuf.InvalidProtocolBufferException;
import io.viewq.admin.CommandException;
import io.viewq.admin.ExitCode;
import io.viewq.api.backend.LogEnds;
import io.viewq.cluster.topology.Fence;
import io.viewq.cluster.topology.Majority;
import io.viewq.cluster.topology.Topology;
import io.viewq.group.NodeId;
import io.viewq.protocol.wire.Event;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/** What the old replicas of a promoted group have, beyond the history that it has kept. */
public final class OldGroup {
  private static final String PATH = "/v1/node/gap";
  private static final Duration TIMEOUT = Duration.ofSeconds(15);

  /** For replicas that are stopping, since their nodes have only just heard of the promotion. */
  private static final Duration STOPPING = Duration.ofSeconds(5);

  private static final Duration POLL = Duration.ofMillis(200);

  /**
   * One of its events.
   *
   * @param isSure false if the entry was not known to be stable, so that no client may have heard
   * @param isHeld whether it is the claim under which the old side ended with the task held
   * @param unfinishedAs the task's last state there: see {@link io.viewq.state.GapPage.Change}
   * @param line that task for {@code viewq import}, if tasks were asked for
   */
  public record Change(
      Event event, boolean isSure, boolean isHeld, Optional<String> unfinishedAs, String line) {}

  /** Takes the changes, a page at a time. */
  public interface Reader {
    void take(List<Change> page) throws IOException, InterruptedException;
  }

  private record Question(int group, long after, long from, boolean tasks) {}

  private record Item(
      byte[] event, @Nullable Boolean held, @Nullable String state, @Nullable String task) {}

  /** A node without an old replica gives one without fields. */
  private record Page(
      @Nullable Long fence,
      String logEnd,
      Long surePosition,
      Long next,
      Boolean whole,
      List<Item> changes) {}

  private final Nodes nodes;
  private final Fence.Group old;
  private final int rosterSize;

  /**
   * The old nodes, but for any that have kept their seats, whose logs the group has gone on from.
   */
  private final List<NodeId> asked;

  private final Map<NodeId, Page> replicas = new TreeMap<>();
  private final Map<NodeId, String> problems = new TreeMap<>();
  private boolean isWhole = true;
  private Optional<Instant> firstEventAt = Optional.empty();

  private OldGroup(Nodes nodes, Fence.Group old, Topology map) {
    this.nodes = nodes;
    this.old = old;
    this.rosterSize = map.group(old.group()).target().size();
    this.asked =
        old.nodes().stream().filter(it -> !map.replicasOf(old.group()).contains(it)).toList();
  }

  /** Asks the old nodes of all the fence's groups at once how far their logs go. */
  public static List<OldGroup> allOf(Fence fence, Topology map, Nodes nodes)
      throws InterruptedException {
    Instant deadline = Instant.now().plus(STOPPING);
    while (true) {
      List<OldGroup> groups =
          fence.groups().stream().map(it -> new OldGroup(nodes, it, map)).toList();
      List<CompletableFuture<Boolean>> settled = new ArrayList<>();
      groups.forEach(group -> group.asked.forEach(node -> settled.add(group.survey(node, fence))));
      if (Nodes.await(settled).stream().allMatch(it -> it) || Instant.now().isAfter(deadline)) {
        return groups;
      }
      Thread.sleep(POLL);
    }
  }

  /** Completes with false if the node may soon have more to say. */
  private CompletableFuture<Boolean> survey(NodeId node, Fence fence) {
    Question question = new Question(old.group(), Long.MAX_VALUE, 0, /* tasks= */ false);
    return nodes
        .post(node, PATH, question, Page.class, STOPPING)
        .handle((page, failure) -> note(node, fence, page, failure));
  }

  private synchronized boolean note(
      NodeId node, Fence fence, @Nullable Page page, @Nullable Throwable failure) {
    if (failure != null) {
      Nodes.rethrowDenial(failure);
      problems.put(node, Nodes.describe(failure));
      return !(failure.getCause() instanceof Nodes.NotReady);
    } else if (page != null && Long.valueOf(fence.version()).equals(page.fence())) {
      replicas.put(node, page);
    }
    return true;
  }

  public int number() {
    return old.group();
  }

  /** Returns the node with the newest log, if any has one. */
  public Optional<NodeId> source() {
    return replicas.entrySet().stream()
        .max(comparing(it -> LogEnds.parse(it.getValue().logEnd())))
        .map(Map.Entry::getKey);
  }

  /** Gives the reader the {@link #source}'s changes, oldest first. */
  public void read(boolean wantsTasks, Reader reader) throws IOException, InterruptedException {
    NodeId source = source().orElse(null);
    if (source == null) {
      return;
    }
    long surePosition = replicas.values().stream().mapToLong(Page::surePosition).max().orElse(0);
    long from = 0;
    do {
      Page page = fetch(source, new Question(old.group(), old.keptTo(), from, wantsTasks));
      List<Change> changes = new ArrayList<>();
      for (Item item : page.changes()) {
        changes.add(changeOf(item, surePosition));
      }
      firstEventAt =
          firstEventAt.or(
              () ->
                  changes.stream()
                      .findFirst()
                      .map(it -> Instant.ofEpochMilli(it.event().getAtMs())));
      reader.take(changes);
      isWhole &= page.whole();
      from = page.next();
    } while (from != 0);
  }

  private static Change changeOf(Item item, long surePosition)
      throws InvalidProtocolBufferException {
    Event event = Event.parseFrom(item.event());
    return new Change(
        event,
        event.getPosition() <= surePosition,
        Boolean.TRUE.equals(item.held()),
        Optional.ofNullable(item.state()),
        requireNonNullElse(item.task(), ""));
  }

  private Page fetch(NodeId source, Question question) {
    String problem;
    try {
      Page page = nodes.post(source, PATH, question, Page.class, TIMEOUT).join();
      if (page.fence() != null) {
        return page;
      }
      problem = "its old data has been discarded";
    } catch (CompletionException e) {
      Nodes.rethrowDenial(e);
      problem = Nodes.describe(e);
    }
    throw new CommandException(
        ExitCode.UNAVAILABLE,
        "%s stopped listing group %d (%s), so the list is cut short. Run this again"
            .formatted(source, old.group(), problem));
  }

  /**
   * Says why what has been {@linkplain #read read} may lack something, if it may.
   *
   * @param mayNeverHaveRun whether the group was being split off, so that its parent may have its
   *     zones
   */
  public Optional<String> doubt(boolean mayNeverHaveRun) {
    String silent =
        String.join(
            ", ",
            problems.entrySet().stream()
                .map(it -> "%s: %s".formatted(it.getKey(), it.getValue()))
                .toList());
    int unread = asked.size() - replicas.size();
    if (replicas.isEmpty() && mayNeverHaveRun && problems.isEmpty()) {
      return Optional.empty();
    } else if (Majority.spare(unread, rosterSize) >= 0) {
      return Optional.of(
          (replicas.isEmpty() ? "no old disk was read" : "a majority of the old disks was not read")
              + (silent.isEmpty() ? ", since their data is gone" : " (" + silent + ")"));
    }
    return isWhole ? Optional.empty() : Optional.of(describeExpiry(old, firstEventAt));
  }

  static String describeExpiry(Fence.Group old, Optional<Instant> firstEventAt) {
    return "the events from %s until %s have expired, so tasks that were enqueued or finished then are neither listed nor exported"
        .formatted(
            old.completeAtMillis() == Fence.UNKNOWN
                ? "position " + old.keptTo()
                : Instant.ofEpochMilli(old.completeAtMillis()),
            firstEventAt.map(Instant::toString).orElse("the old side stopped"));
  }
}
