package io.viewq.admin.nodes;

import static java.util.Comparator.comparing;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.toMap;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.google.protobuf.InvalidProtocolBufferException;
import io.viewq.admin.CommandException;
import io.viewq.admin.ExitCode;
import io.viewq.admin.text.Terminal;
import io.viewq.api.backend.LogEnds;
import io.viewq.cluster.topology.Fence;
import io.viewq.cluster.topology.Majority;
import io.viewq.cluster.topology.SplitLineage;
import io.viewq.cluster.topology.Topology;
import io.viewq.group.NodeId;
import io.viewq.protocol.wire.Event;
import io.viewq.protocol.wire.QueueInfo;
import io.viewq.protocol.wire.TaskInfo;
import io.viewq.state.zones.SurrenderedCapacity;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/** What the old replicas of a promoted group have, beyond the history that it has kept. */
public final class OldGroup {
  static final String PATH = "/v1/node/gap";
  static final Duration TIMEOUT = Duration.ofSeconds(15);

  /** For replicas that are stopping, since their nodes have only just heard of the promotion. */
  private static final Duration STOPPING = Duration.ofSeconds(5);

  private static final Duration POLL = Duration.ofMillis(200);

  /**
   * One of its events.
   *
   * @param isSure false if the entry was not known to be stable, so that no client may have heard
   * @param task see {@link io.viewq.state.GapPage.Change}. Release 0.5.0 gives none
   * @param isHeld whether it is the claim under which the old side ended with the task held
   * @param unfinishedAs the task's last state there, if this event accounts for that
   * @param line that task for {@code viewq import}
   */
  public record Change(
      Event event,
      boolean isSure,
      Optional<TaskInfo> task,
      boolean isHeld,
      Optional<String> unfinishedAs,
      String line) {}

  /** One of its unfinished tasks, with its zone, and its line for {@code viewq import}. */
  public record Unfinished(TaskInfo task, String line) {}

  /** Takes what is read, a page at a time. */
  public interface Reader {
    /**
     * Takes events.
     *
     * @param areTasksToFollow whether {@link #takeTasks} will get all unfinished tasks
     */
    void take(List<Change> page, boolean areTasksToFollow) throws IOException;

    void takeTasks(List<Unfinished> page, Fence.Group old) throws IOException;

    void takeQueues(List<QueueInfo> page);

    /** Takes the locks whose capacities are not the default, on the old side and on the new. */
    void takeCapacities(List<SurrenderedCapacity> there, List<SurrenderedCapacity> here);
  }

  /** Release 0.5.0 refuses the last three. */
  @JsonInclude(JsonInclude.Include.NON_NULL)
  private record Question(
      int group,
      long after,
      long from,
      boolean tasks,
      @Nullable String unfinishedFrom,
      @Nullable String queuesFrom,
      @Nullable Boolean serving) {
    Question(int group, long after, long from) {
      this(group, after, from, /* tasks= */ true, null, null, null);
    }
  }

  private record Item(
      byte[] event,
      byte @Nullable [] info,
      @Nullable Boolean held,
      @Nullable String state,
      @Nullable String task) {}

  /** A node without an old replica gives one without fields, and release 0.5.0 no splits. */
  private record Page(
      @Nullable Long fence,
      String logEnd,
      Long surePosition,
      Long next,
      Boolean whole,
      @Nullable Integer splits,
      List<Item> changes,
      String nextUnfinished,
      List<TaskItem> unfinished,
      String nextQueues,
      List<byte[]> queues) {}

  private record TaskItem(byte[] info, String task) {}

  /** Some events of a serving group. {@code isAll} is false if there may be more. */
  public record Count(int events, boolean isAll) {}

  private final Nodes nodes;
  private final long fenceVersion;
  private final Fence.Group old;
  private final int rosterSize;

  /**
   * The old nodes, but for any that have kept their seats, whose logs the group has gone on from.
   */
  private final List<NodeId> asked;

  private final Map<NodeId, Page> replicas = new TreeMap<>();
  private final Map<NodeId, String> problems = new TreeMap<>();
  private boolean isWhole = true;
  private boolean lacksCapacities;
  private Optional<Instant> firstEventAt = Optional.empty();

  private OldGroup(Nodes nodes, Fence fence, Fence.Group old, Topology map) {
    this.nodes = nodes;
    this.fenceVersion = fence.version();
    this.old = old;
    this.rosterSize = map.group(old.group()).target().size();
    this.asked =
        old.nodes().stream().filter(it -> !map.replicasOf(old.group()).contains(it)).toList();
  }

  /** Asks the old nodes of all those fences' groups at once how far their logs go. */
  public static List<OldGroup> allOf(List<Fence> fences, Topology map, Nodes nodes)
      throws InterruptedException {
    Instant deadline = Instant.now().plus(STOPPING);
    while (true) {
      Map<Integer, OldGroup> groups = new TreeMap<>();
      for (Fence fence : fences) {
        fence.groups().forEach(it -> groups.put(it.group(), new OldGroup(nodes, fence, it, map)));
      }
      List<CompletableFuture<Boolean>> settled = new ArrayList<>();
      groups.values().forEach(it -> it.asked.forEach(node -> settled.add(it.survey(node))));
      if (Nodes.await(settled).stream().allMatch(it -> it) || Instant.now().isAfter(deadline)) {
        return List.copyOf(groups.values());
      }
      Thread.sleep(POLL);
    }
  }

  /**
   * Counts a group's events after a position, as far as one page goes, at a node where it serves.
   * One that does not say may have any number.
   */
  public static CompletableFuture<Count> countAt(
      NodeId node, int group, long afterPosition, Nodes nodes) {
    Question question = new Question(group, afterPosition, 0, /* tasks= */ false, null, null, true);
    return nodes
        .post(node, PATH, question, Page.class, TIMEOUT)
        .handle(
            (page, _) ->
                page == null || page.fence() == null
                    ? new Count(0, /* isAll= */ false)
                    : new Count(page.changes().size(), page.whole() && page.next() == 0));
  }

  /** Completes with false if the node may soon have more to say. */
  private CompletableFuture<Boolean> survey(NodeId node) {
    return nodes
        .post(node, PATH, new Question(old.group(), Long.MAX_VALUE, 0), Page.class, STOPPING)
        .handle((page, failure) -> note(node, page, failure));
  }

  private synchronized boolean note(NodeId node, @Nullable Page page, @Nullable Throwable failure) {
    if (failure != null) {
      Nodes.rethrowDenial(failure);
      problems.put(node, Nodes.describe(failure));
      return !(failure.getCause() instanceof Nodes.NotReady);
    } else if (page != null && Long.valueOf(fenceVersion).equals(page.fence())) {
      replicas.put(node, page);
    }
    return true;
  }

  /** Returns the node with the newest log, if any has one. */
  private Optional<NodeId> source() {
    return replicas.entrySet().stream()
        .max(comparing(it -> LogEnds.parse(it.getValue().logEnd())))
        .map(Map.Entry::getKey);
  }

  /** Is absent if no disk was read, or its node runs release 0.5.0. */
  private Optional<Integer> splits() {
    return source().map(replicas::get).map(Page::splits);
  }

  /**
   * Gives the reader the {@link #source}'s changes, oldest first. If some have expired, it then
   * gives it all unfinished tasks. Its queues come last, since no event shows their settings.
   */
  public void read(Reader reader) throws IOException {
    NodeId source = source().orElse(null);
    if (source == null) {
      return;
    }
    long surePosition = surePosition();
    long from = 0;
    do {
      Page page = fetch(source, new Question(old.group(), old.keptTo(), from));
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
      isWhole &= page.whole();
      reader.take(changes, readsTasks());
      from = page.next();
    } while (from != 0);
    if (readsTasks()) {
      readTasks(source, reader);
    }
    if (splits().isPresent()) {
      readQueues(source, reader);
    }
  }

  /** Gives the reader the capacities of each group that was read, and of its present heirs. */
  public static void readCapacities(List<OldGroup> groups, Topology map, Reader reader) {
    Map<Integer, Integer> splits = splitsOf(groups);
    for (OldGroup group : groups) {
      if (group.splits().isPresent()) {
        List<Integer> heirs =
            groups.stream()
                .map(OldGroup::group)
                .filter(
                    it -> SplitLineage.of(map, it).sourceAmong(splits).orElse(-1) == group.group())
                .toList();
        group.compareCapacities(heirs, map, reader);
      }
    }
  }

  private void compareCapacities(List<Integer> heirs, Topology map, Reader reader) {
    Optional<List<SurrenderedCapacity>> there =
        source().flatMap(new LockCapacities(nodes, group())::ofFenced);
    List<Optional<List<SurrenderedCapacity>>> here =
        heirs.stream()
            .map(it -> new LockCapacities(nodes, it).ofServing(map.replicasOf(it)))
            .toList();
    lacksCapacities = there.isEmpty() || here.contains(Optional.empty());
    there.ifPresent(
        it ->
            reader.takeCapacities(
                it, here.stream().flatMap(Optional::stream).flatMap(List::stream).toList()));
  }

  private long surePosition() {
    return replicas.values().stream().mapToLong(Page::surePosition).max().orElse(0);
  }

  public int group() {
    return old.group();
  }

  /**
   * Whether the old disks that were read, and go to that position, are too few to stand for the old
   * side: they lack what the promotion has kept, or end in what the others may have aborted.
   */
  public boolean cannotVouchFor(long position) {
    return mayEndInAborted(position) || (isMinority() && position < old.keptTo());
  }

  /** Whether that is so for the second reason. */
  public boolean mayEndInAborted(long position) {
    return isMinority() && position > surePosition();
  }

  private boolean isMinority() {
    boolean mayHaveOldReplica = !replicas.isEmpty() || !problems.isEmpty();
    return mayHaveOldReplica && isMajorityUnread();
  }

  /** Whether the newest old disk has served since that earlier promotion, and may have events. */
  public boolean mayHaveChangedTasksSince(Fence.Group earlier) {
    NodeId source = source().orElse(null);
    if (source == null
        || LogEnds.parse(requireNonNull(replicas.get(source)).logEnd()).epoch().era()
            <= earlier.era()) {
      return false;
    }
    Page page = fetch(source, new Question(old.group(), Math.max(0, earlier.keptTo()), 0));
    return !page.changes().isEmpty() || !page.whole() || page.next() != 0;
  }

  /** If not, the old side can confirm nothing more, and all that it has confirmed was read. */
  public boolean isMajorityUnread() {
    // One that has kept its seat may have left out what only it and an unread one had.
    int unread = asked.size() == replicas.size() ? 0 : old.nodes().size() - replicas.size();
    return Majority.spare(unread, rosterSize) >= 0;
  }

  private boolean readsTasks() {
    return !isWhole && splits().isPresent();
  }

  private void readTasks(NodeId source, Reader reader) throws IOException {
    String from = "";
    do {
      Page page =
          fetch(source, new Question(old.group(), 0, 0, /* tasks= */ true, from, null, null));
      List<Unfinished> tasks = new ArrayList<>();
      for (TaskItem item : page.unfinished()) {
        tasks.add(new Unfinished(TaskInfo.parseFrom(item.info()), item.task()));
      }
      reader.takeTasks(tasks, old);
      from = page.nextUnfinished();
    } while (!from.isEmpty());
  }

  private void readQueues(NodeId source, Reader reader) throws IOException {
    String from = "";
    do {
      Page page =
          fetch(source, new Question(old.group(), 0, 0, /* tasks= */ false, null, from, null));
      List<QueueInfo> queues = new ArrayList<>();
      for (byte[] queue : page.queues()) {
        queues.add(QueueInfo.parseFrom(queue));
      }
      reader.takeQueues(queues);
      from = page.nextQueues();
    } while (!from.isEmpty());
  }

  private static Change changeOf(Item item, long surePosition)
      throws InvalidProtocolBufferException {
    Event event = Event.parseFrom(item.event());
    return new Change(
        event,
        event.getPosition() <= surePosition,
        item.info() == null ? Optional.empty() : Optional.of(TaskInfo.parseFrom(item.info())),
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

  /** Says why what has been {@linkplain #read read} of those groups may lack something. */
  public static List<String> doubtsAbout(List<OldGroup> groups, Topology map) {
    Map<Integer, Integer> splits = splitsOf(groups);
    Map<String, List<Integer>> byDoubt = new LinkedHashMap<>();
    for (OldGroup group : groups) {
      int number = group.old.group();
      // It never ran there if an ancestor still has its zones, whose doubt is then the only one.
      if (SplitLineage.of(map, number).sourceAmong(splits).orElse(number) == number) {
        group
            .doubt()
            .ifPresent(it -> byDoubt.computeIfAbsent(it, _ -> new ArrayList<>()).add(number));
      }
    }
    return byDoubt.entrySet().stream()
        .map(it -> "in groups %s, %s".formatted(Terminal.ranges(it.getValue()), it.getKey()))
        .toList();
  }

  /**
   * Returns the old group that had the zones of a present one, if its tasks were read in place of
   * events.
   */
  public static Optional<Fence.Group> withTasksRead(
      List<OldGroup> groups, Topology map, int group) {
    int source = SplitLineage.of(map, group).sourceAmong(splitsOf(groups)).orElse(-1);
    return groups.stream()
        .filter(it -> it.old.group() == source && it.readsTasks())
        .map(it -> it.old)
        .findFirst();
  }

  private static Map<Integer, Integer> splitsOf(List<OldGroup> groups) {
    return groups.stream()
        .filter(it -> it.source().isPresent())
        .collect(toMap(it -> it.old.group(), it -> it.splits().orElse(Integer.MAX_VALUE)));
  }

  private Optional<String> doubt() {
    String silent =
        String.join(
            ", ",
            problems.entrySet().stream()
                .map(it -> "%s: %s".formatted(it.getKey(), it.getValue()))
                .toList());
    if (isMajorityUnread()) {
      return Optional.of(
          (replicas.isEmpty() ? "no old disk was read" : "a majority of the old disks was not read")
              + (silent.isEmpty() ? ", since their data is gone" : " (" + silent + ")"));
    }
    if (!isWhole) {
      return Optional.of(describeExpiry(old, firstEventAt, readsTasks()));
    } else if (source().isPresent() && splits().isEmpty() && mayHaveMore()) {
      return Optional.of(
          "the old nodes run release 0.5.0, which gives no delays, changed terms or settings. Restart them on this release, and export to another directory");
    }
    return Optional.of(
            "the locks' capacities were not compared, since a node did not list them all. It may be out of reach, or run release 0.5.0")
        .filter(_ -> lacksCapacities);
  }

  private boolean mayHaveMore() {
    return firstEventAt.isPresent() || surePosition() > old.keptTo();
  }

  static String describeExpiry(
      Fence.Group old, Optional<Instant> firstEventAt, boolean hasReadTasks) {
    return "the events from %s until %s have expired, so %s"
        .formatted(
            old.completeAtMillis() == Fence.UNKNOWN
                ? "position " + old.keptTo()
                : Instant.ofEpochMilli(old.completeAtMillis()),
            firstEventAt.map(Instant::toString).orElse("the old side stopped"),
            hasReadTasks
                ? "tasks that were finished then may not be listed, though all unfinished ones have been compared"
                : "tasks that were enqueued or finished then are neither listed nor exported, unless you upgrade the old nodes");
  }
}
