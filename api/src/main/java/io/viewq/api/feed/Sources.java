package io.viewq.api.feed;

import static java.util.stream.Collectors.toSet;

import io.viewq.api.feed.Source.State;
import io.viewq.api.gather.MapCheck;
import io.viewq.api.gather.NodeMap;
import io.viewq.group.Clock;
import io.viewq.protocol.wire.Reply;
import io.viewq.state.events.Place;
import io.viewq.state.events.Scope;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.SortedSet;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * The groups that one {@link FeedPage} reads, by the node's map and the reader's places.
 *
 * <p>A zone that has moved has its earlier events in the parent, and its later ones in the child.
 * So a reader begins a child only once it has passed the split in the parent. One that begins at
 * the present can do without a parent that all its zones have left.
 */
final class Sources implements Iterable<Source> {
  private final NodeMap map;
  private final Clock clock;
  private final Scope scope;
  private final ReaderPlaces places;
  private final Consumer<Source> askForPlace;
  private final MapCheck mapCheck;
  private final List<Source> sources = new ArrayList<>();
  private final Set<Integer> known = new HashSet<>();

  /** The groups that the map lacks, and of which the reader has passed events. */
  private final List<Integer> unmapped = new ArrayList<>();

  /** Takes what asks a child at once, for a reader that begins at the present. */
  Sources(
      NodeMap map, Clock clock, Scope scope, ReaderPlaces places, Consumer<Source> askForPlace) {
    this.map = map;
    this.clock = clock;
    this.scope = scope;
    this.places = places;
    this.askForPlace = askForPlace;
    this.mapCheck = new MapCheck(map, clock);
  }

  void choose(boolean hasCursor) {
    places.compareWith(map);
    List<Integer> groups = map.groupsWithPrefix(scope.name());
    known.addAll(groups);
    places.groups().stream()
        .filter(group -> !map.hasGroup(group) && places.hasPassedEvents(group))
        .forEach(unmapped::add);
    if (hasCursor && meetsNewSite(groups)) {
      places.raise(ReaderPlaces.Doubt.UNDONE_OR_DROPPED);
    } else if (!unmapped.isEmpty()) {
      places.raise(ReaderPlaces.Doubt.UNDONE);
    }
    groups.forEach(places::include);
    Set<Integer> present = Set.copyOf(map.presentGroupsWithPrefix(scope.name()));
    groups.stream()
        .filter(group -> present.contains(group) || leadsToUnbegun(group, present))
        .forEach(this::addSource);
    holdBackChildrenAmong(sources);
    addFormerOwners();
  }

  @Override
  public Iterator<Source> iterator() {
    return sources.iterator();
  }

  Stream<Source> stream() {
    return sources.stream();
  }

  int size() {
    return sources.size();
  }

  void clear() {
    sources.clear();
    known.clear();
    unmapped.clear();
  }

  /** Checks the map against a group's answer. */
  void noteAnswer(Source source, Reply reply) {
    mapCheck.note(source.group, reply);
    source.hasSaidWhatItGaveAway |= reply.hasGivenAway();
  }

  /** See {@link MapCheck#isPending}. */
  boolean awaitsMap() {
    return mapCheck.isPending();
  }

  /** Whether the reader has done without the group, and only an old map may have led to it. */
  boolean mayBeNeedless(Source source) {
    int group = source.group;
    if (places.isPassedOver(group)
        && places.doubt() == ReaderPlaces.Doubt.NONE
        && !places.isAheadOfMap()) {
      return true; // This map has all its children, though it may take one for unfinished.
    }
    return (places.isPassedOver(group) || (places.isAheadOfMap() && places.isNew(group)))
        && (mapCheck.groupsInDoubt().contains(group) || !isPresent(source));
  }

  private boolean isPresent(Source source) {
    return map.presentGroupsWithPrefix(scope.name()).contains(source.group);
  }

  boolean hasUnmapped() {
    return !unmapped.isEmpty();
  }

  /**
   * Once all groups have said that the map lacks nothing, the unmapped ones do not exist. Returns
   * whether that has just turned out.
   */
  boolean dropUndoneGroups() {
    if (unmapped.isEmpty()) {
      return false;
    }
    boolean isMapWhole =
        sources.stream().allMatch(source -> source.hasSaidWhatItGaveAway)
            && mapCheck.groupsInDoubt().isEmpty();
    unmapped.removeIf(map::hasGroup);
    if (!isMapWhole || unmapped.isEmpty()) {
      return false;
    }
    unmapped.forEach(places::noteUndone);
    unmapped.clear();
    return true;
  }

  SortedSet<Integer> groupsInDoubt() {
    SortedSet<Integer> groups = mapCheck.groupsInDoubt();
    groups.addAll(unmapped);
    return groups;
  }

  /** A page that is waiting must not miss the first events of a site that has just been added. */
  void addNewGroups() {
    int before = sources.size();
    List<Integer> groups = map.groupsWithPrefix(scope.name());
    if (!known.containsAll(groups) && meetsNewSite(groups)) {
      places.raise(ReaderPlaces.Doubt.UNDONE_OR_DROPPED);
      sources.forEach(source -> places.awaitJudgement(source.group));
    }
    for (int group : groups) {
      if (!known.contains(group)) {
        places.include(group);
        addSource(group);
      }
    }
    holdBackChildrenAmong(sources.subList(before, sources.size()));
    sources.stream().filter(source -> source.childrenPassed > 0).forEach(this::beginChildrenOf);
  }

  void beginChildrenOf(Source parent) {
    List<Integer> children = map.childrenOf(parent.group);
    for (Source child : children.isEmpty() ? List.<Source>of() : sources) {
      int index = children.indexOf(child.group);
      if (index < 0 || child.state != State.BEHIND_PARENT) {
        continue;
      }
      if (index >= parent.childrenPassed) {
        // A reader that begins at the present gets all events of a group that is yet to be made.
        places.putIfAbsent(child.group, Place.ORIGIN);
        beginChildrenOf(child);
        continue;
      }
      child.mergedWith = parent.mergedWith;
      child.state = State.BEHIND;
      places.passSplitOf(child.group);
      if (!places.has(child.group)) {
        askForPlace.accept(child);
      }
    }
  }

  /** A site that is cut off can then begin its feed. */
  void passOverIfLeft(Source source) {
    if (!places.has(source.group) && !isPresent(source)) {
      source.state = State.PASSED_OVER;
      places.putIfAbsent(source.group, Place.OF_LOST_GROUP);
      source.childrenPassed = map.childrenOf(source.group).size();
      beginChildrenOf(source);
    }
  }

  private boolean meetsNewSite(List<Integer> groups) {
    Set<Integer> children = childrenOfAll(groups.stream());
    return groups.stream().anyMatch(group -> !places.has(group) && !children.contains(group));
  }

  private void addFormerOwners() {
    boolean hasDoubt = places.doubt() != ReaderPlaces.Doubt.NONE;
    Set<Integer> needed = sources.stream().map(source -> source.group).collect(toSet());
    if (!places.isAheadOfMap()) {
      needed.forEach(group -> places.setFinished(group, false));
    }
    for (int group : List.copyOf(places.groups())) {
      if (needed.contains(group) || !map.hasGroup(group) || places.isPassedOver(group)) {
        continue;
      }
      if (places.doubt() != ReaderPlaces.Doubt.UNDONE_OR_DROPPED) {
        places.setFinished(group, true);
      }
      if (hasDoubt) {
        addFormerOwner(group);
      }
    }
    if (hasDoubt) {
      // By a newer map, any of them may be a former owner.
      sources.forEach(source -> places.awaitJudgement(source.group));
    }
  }

  /** The reader's zones may also have been in children that it has never heard of. */
  private void addFormerOwner(int group) {
    addSource(group);
    for (int child : map.childrenOf(group)) {
      if (!places.isFinished(group)
          && !places.has(child)
          && map.table().mayHaveTaken(child, scope.name())) {
        places.include(child);
        addFormerOwner(child);
      }
    }
  }

  private Set<Integer> childrenOfAll(Stream<Integer> groups) {
    return groups.flatMap(group -> map.childrenOf(group).stream()).collect(toSet());
  }

  private void addSource(int group) {
    known.add(group);
    sources.add(new Source(group, clock.monotonicMillis()));
  }

  /** A group that all the zones have left has no more events for a reader of all its children. */
  private boolean leadsToUnbegun(int group, Set<Integer> present) {
    return !places.isPassedOver(group)
        && map.childrenOf(group).stream()
            .anyMatch(
                child ->
                    !places.isBegun(child)
                        && (present.contains(child) || leadsToUnbegun(child, present)));
  }

  private void holdBackChildrenAmong(List<Source> added) {
    Set<Integer> children = childrenOfAll(sources.stream().map(source -> source.group));
    for (Source source : added) {
      if (children.contains(source.group) && !places.isBegun(source.group)) {
        source.state = State.BEHIND_PARENT;
      }
    }
  }
}
