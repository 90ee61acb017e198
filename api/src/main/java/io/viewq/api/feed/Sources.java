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
import java.util.function.IntPredicate;
import java.util.stream.Stream;

/**
 * The groups that one {@link FeedPage} reads, by the node's map and the reader's places.
 *
 * <p>A zone that has moved has its earlier events in the parent, and its later ones in the child.
 * So a reader begins a child only once it has passed the split in the parent. One that begins at
 * the present can do without a parent that all its zones have left.
 *
 * <p>A group that no longer has the reader's zones is asked again if a restore may have undone the
 * reader's place there, or a new site has taken the zones, whose last events it may have missed.
 */
final class Sources implements Iterable<Source> {
  private final NodeMap map;
  private final Clock clock;
  private final Scope scope;
  private final ReaderPlaces places;
  private final MapCheck mapCheck;
  private final List<Source> sources = new ArrayList<>();
  private final Set<Integer> known = new HashSet<>();

  /** The groups that the map lacks, and of which the reader has passed events. */
  private final List<Integer> unmapped = new ArrayList<>();

  Sources(NodeMap map, Clock clock, Scope scope, ReaderPlaces places) {
    this.map = map;
    this.clock = clock;
    this.scope = scope;
    this.places = places;
    this.mapCheck = new MapCheck(map, clock);
  }

  void choose() {
    places.compareWith(map);
    List<Integer> groups = map.groupsWithPrefix(scope.asPrefix());
    known.addAll(groups);
    places.groups().stream()
        .filter(group -> !map.hasGroup(group) && places.hasPassedEvents(group))
        .forEach(unmapped::add);
    boolean meetsNewSite = places.hasCursor() && meetsNewSite(groups);
    groups.forEach(places::include);
    Set<Integer> present = Set.copyOf(map.presentGroupsWithPrefix(scope.asPrefix()));
    groups.stream()
        .filter(group -> present.contains(group) || leadsToUnbegun(group, present))
        .forEach(this::addSource);
    holdBackChildrenAmong(sources);
    noteFinishedGroups(meetsNewSite);
    if (places.isFromOtherCluster() || !unmapped.isEmpty()) {
      askToConfirm(group -> places.in(group).isDoneWith());
    }
    if (meetsNewSite) {
      askToConfirm(this::mayHaveGivenZonesAway);
    }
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
    source.childrenMade = reply.getGivenAway().getChildren();
  }

  /** See {@link MapCheck#isPending}. */
  boolean awaitsMap() {
    return mapCheck.isPending();
  }

  /** Whether the reader has done without the group, and only an old map may have led to it. */
  boolean mayBeNeedless(Source source) {
    int group = source.group;
    if (places.isPassedOver(group) && places.in(group).isConfirmed() && !places.isAheadOfMap()) {
      return true; // This map has all its children, though it may take one for unfinished.
    }
    return (places.isPassedOver(group) || (places.isAheadOfMap() && places.isNew(group)))
        && (mapCheck.groupsInDoubt().contains(group) || !isPresent(source));
  }

  private boolean isPresent(Source source) {
    return map.presentGroupsWithPrefix(scope.asPrefix()).contains(source.group);
  }

  boolean hasUnmapped() {
    return !unmapped.isEmpty();
  }

  /**
   * Once all groups have said that the map lacks nothing, the unmapped ones do not exist. Returns
   * whether that has just turned out.
   */
  boolean dropUndoneGroups() {
    if (unmapped.isEmpty() && !places.isAheadOfMap()) {
      return false;
    }
    boolean isMapWhole =
        sources.stream().allMatch(source -> source.hasSaidWhatItGaveAway)
            && mapCheck.groupsInDoubt().isEmpty();
    unmapped.removeIf(map::hasGroup);
    if (isMapWhole) {
      // Should an adoption bring them back, the reader must meet them as new ones.
      places.groups().stream()
          .filter(group -> !map.hasGroup(group) && !places.hasPassedEvents(group))
          .forEach(places::forget);
    }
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
    List<Integer> groups = map.groupsWithPrefix(scope.asPrefix());
    boolean meetsNewSite = !known.containsAll(groups) && meetsNewSite(groups);
    for (int group : groups) {
      if (!known.contains(group)) {
        places.include(group);
        addSource(group);
      }
    }
    holdBackChildrenAmong(sources.subList(before, sources.size()));
    if (meetsNewSite) {
      askToConfirm(this::mayHaveGivenZonesAway);
      addFormerOwners();
    }
    sources.stream().filter(source -> source.childrenPassed > 0).forEach(this::beginChildrenOf);
  }

  void beginChildrenOf(Source parent) {
    List<Integer> children = map.childrenOf(parent.group);
    for (Source child : children.isEmpty() ? List.<Source>of() : sources) {
      int index = children.indexOf(child.group);
      if (index >= 0 && index < parent.childrenPassed && child.state == State.BEHIND_PARENT) {
        child.mergedWith = parent.mergedWith;
        child.state = State.BEHIND;
        places.begin(child.group);
        if (index < parent.splitCursors.size()) {
          places.inherit(child.group, parent.splitCursors.get(index));
        }
      }
    }
  }

  /** Whether the group is to say where the reader leaves it for each child. */
  boolean wantsSplitCursorsOf(Source parent) {
    List<Integer> children = map.childrenOf(parent.group);
    return !children.isEmpty()
        && map.allowsInheritedPlaces()
        && sources.stream()
            .anyMatch(it -> it.state == State.BEHIND_PARENT && children.contains(it.group));
  }

  boolean areAllPlaced() {
    return sources.stream().allMatch(source -> places.has(source.group));
  }

  /**
   * Returns the groups to ask next for a new reader's place. One that is yet to be made cannot
   * answer, and all its events are to come.
   */
  List<Source> toAskForPlaces() {
    for (Source parent : sources) { // Each comes before its children.
      List<Integer> children = map.childrenOf(parent.group);
      if (places.has(parent.group) && parent.childrenMade < children.size()) {
        children.subList(parent.childrenMade, children.size()).stream()
            .filter(child -> isHeldBack(child) && !places.has(child))
            .forEach(places::placeAtOrigin);
      }
    }
    List<Source> unplaced = sources.stream().filter(it -> !places.has(it.group)).toList();
    Set<Integer> theirChildren = childrenOfAll(unplaced.stream().map(it -> it.group));
    return unplaced.stream().filter(it -> !theirChildren.contains(it.group)).toList();
  }

  /** A site that is cut off can then begin its feed at the present. */
  void passOverIfLeft(Source source) {
    if (places.beginsNow() && !places.has(source.group) && !isPresent(source)) {
      source.state = State.PASSED_OVER;
      places.passOver(source.group);
      source.childrenPassed = map.childrenOf(source.group).size();
      source.childrenMade = source.childrenPassed;
      beginChildrenOf(source);
    }
  }

  private boolean isHeldBack(int group) {
    return sources.stream().anyMatch(it -> it.group == group && it.state == State.BEHIND_PARENT);
  }

  private boolean meetsNewSite(List<Integer> groups) {
    Set<Integer> children = childrenOfAll(groups.stream());
    return groups.stream().anyMatch(group -> !places.has(group) && !children.contains(group));
  }

  /** The reader has finished a group that it no longer needs, unless a new site is the reason. */
  private void noteFinishedGroups(boolean meetsNewSite) {
    Set<Integer> needed = groupsOfSources();
    for (int group : places.groups()) {
      boolean mayHaveHadZonesBack = meetsNewSite && places.isFromOtherCluster();
      if (mayHaveHadZonesBack || (needed.contains(group) && !places.isAheadOfMap())) {
        places.update(group, it -> it.withFinished(false));
      } else if (!meetsNewSite && isFormerOwner(group, needed) && places.in(group).isConfirmed()) {
        places.update(group, it -> it.withFinished(true));
      }
    }
  }

  /**
   * That includes groups that are needed, since by a newer map any may be a former owner. But an
   * old map also leads to groups that never had the reader's zones in its time.
   */
  private boolean mayHaveGivenZonesAway(int group) {
    return !places.in(group).isFinished() && !(places.isAheadOfMap() && places.isNew(group));
  }

  /**
   * Returns whether the reader meets a site whose zones it may have read at a second owner. Those
   * events are undone. Its next cursor has the site's groups, so it is told only once.
   */
  boolean meetAdoptedSites() {
    if (!places.hasNewGroups()) {
      return false;
    }
    Set<Integer> children = childrenOfAll(known.stream());
    List<Integer> adopted =
        known.stream()
            .filter(group -> places.isNew(group) && !places.in(group).isBegun())
            .filter(group -> !children.contains(group))
            .filter(group -> places.hasAnyInRecoveredEraBelow(map.eraAboveSecondOwnersOf(group)))
            .toList();
    adopted.forEach(
        group -> places.update(group, it -> it.withPlace(Place.BEGUN_EMPTY).withBegun(true)));
    return !adopted.isEmpty();
  }

  private void askToConfirm(IntPredicate isConcerned) {
    places.groups().stream()
        .filter(group -> map.hasGroup(group) && isConcerned.test(group))
        .forEach(group -> places.update(group, it -> it.withConfirmed(false)));
  }

  private void addFormerOwners() {
    Set<Integer> needed = groupsOfSources();
    for (int group : places.groups()) {
      if (places.isPassedOver(group) && !needed.contains(group)) {
        places.update(group, it -> it.withConfirmed(true));
      } else if (!places.in(group).isConfirmed() && isFormerOwner(group, needed)) {
        addSource(group);
      }
    }
    for (Source source : List.copyOf(sources)) {
      addUnknownChildrenOf(source.group);
    }
  }

  /** The reader's zones may also have been in children that it has never heard of. */
  private void addUnknownChildrenOf(int group) {
    if (!places.hasCursor() || places.in(group).isConfirmed() || places.in(group).isFinished()) {
      return;
    }
    for (int child : map.childrenOf(group)) {
      if (!places.has(child) && map.table().mayHaveTaken(child, scope.asPrefix())) {
        places.include(child);
        places.update(child, it -> it.withConfirmed(false));
        addSource(child);
        addUnknownChildrenOf(child);
      }
    }
  }

  private boolean isFormerOwner(int group, Set<Integer> needed) {
    return !needed.contains(group) && map.hasGroup(group) && !places.isPassedOver(group);
  }

  private Set<Integer> groupsOfSources() {
    return sources.stream().map(source -> source.group).collect(toSet());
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
                    !places.in(child).isBegun()
                        && (present.contains(child) || leadsToUnbegun(child, present)));
  }

  private void holdBackChildrenAmong(List<Source> added) {
    Set<Integer> children = childrenOfAll(sources.stream().map(source -> source.group));
    for (Source source : added) {
      if (children.contains(source.group) && !places.in(source.group).isBegun()) {
        source.state = State.BEHIND_PARENT;
      }
    }
  }
}
