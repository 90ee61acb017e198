package io.viewq.state.events;

import com.google.protobuf.InvalidProtocolBufferException;
import io.viewq.protocol.cursor.AlikePlaces;
import io.viewq.protocol.cursor.Era;
import io.viewq.protocol.cursor.FeedCursor;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/** The bytes of {@link CursorFormat#PROTOBUF}, which {@code cursor.proto} describes. */
final class ProtobufCursors {
  private ProtobufCursors() {}

  static byte[] encode(EventCursor cursor, int mostEarlier) {
    FeedCursor.Builder message = FeedCursor.newBuilder();
    Map<Integer, GroupPlace> places =
        switch (cursor) {
          case EventCursor.InGroup one -> {
            message.setSite(one.site());
            yield Map.of(0, new GroupPlace(one.place(), false, false, false));
          }
          case EventCursor.InGroups many -> {
            message.setCluster(many.cluster());
            yield many.places();
          }
        };
    Map<AlikePlaces, AlikePlaces.Builder> byLikeness = new LinkedHashMap<>();
    places.forEach(
        (group, place) -> {
          List<Place> eras = place.place().plain().withEarlier(mostEarlier);
          AlikePlaces.Builder alike =
              byLikeness.computeIfAbsent(likenessOf(place, eras), AlikePlaces::toBuilder);
          addNumbers(alike.addGroups(group), eras);
        });
    byLikeness.values().forEach(message::addPlaces);
    return message.build().toByteArray();
  }

  /** Throws {@link IllegalArgumentException} if {@link #encode} cannot have made the bytes. */
  static EventCursor decode(byte[] bytes) throws InvalidProtocolBufferException {
    FeedCursor message = FeedCursor.parseFrom(bytes);
    SortedMap<Integer, GroupPlace> places = new TreeMap<>();
    for (AlikePlaces alike : message.getPlacesList()) {
      require(alike.getErasCount() <= Place.MOST_BEFORE + 1 && alike.getKnownLoss() >= 0);
      require(alike.getEventNumbersCount() == alike.getGroupsCount() * (alike.getErasCount() + 1));
      Iterator<Long> steps = alike.getEventNumbersList().iterator();
      for (int group : alike.getGroupsList()) {
        GroupPlace place =
            new GroupPlace(
                placeOf(alike, steps), alike.getBegun(), alike.getFinished(), alike.getConfirmed());
        require(group >= 0 && group < FormerCursors.FIRST_VALUE && !places.containsKey(group));
        places.put(group, place);
      }
    }
    if (message.hasCluster()) {
      return new EventCursor.InGroups(message.getCluster(), places);
    }
    require(message.hasSite() && places.size() == 1);
    return new EventCursor.InGroup(message.getSite(), places.firstEntry().getValue().place());
  }

  private static AlikePlaces likenessOf(GroupPlace place, List<Place> eras) {
    AlikePlaces.Builder alike =
        AlikePlaces.newBuilder()
            .setBegun(place.isBegun())
            .setFinished(place.isFinished())
            .setConfirmed(place.isConfirmed())
            .setInherited(place.place().isInherited());
    if (!eras.getLast().hasEra()) {
      return alike.setKnownLoss((int) eras.getLast().mark()).build();
    }
    for (Place era : eras) {
      long mark = era.mark();
      alike.addEras(
          Era.newBuilder().setCluster(EventRanges.clusterOf(mark)).setEra(EventRanges.eraOf(mark)));
    }
    return alike.build();
  }

  private static void addNumbers(AlikePlaces.Builder alike, List<Place> eras) {
    long number = EventLog.FIRST;
    for (Place era : eras.subList(0, alike.getErasCount())) {
      alike.addEventNumbers(era.start() - number);
      number = era.start();
    }
    alike.addEventNumbers(eras.getLast().next() - number);
  }

  private static Place placeOf(AlikePlaces alike, Iterator<Long> steps) {
    long number = after(EventLog.FIRST, steps);
    Place place = new Place(alike.getKnownLoss(), EventLog.FIRST, number);
    for (Era era : alike.getErasList()) {
      long start = number;
      number = after(start, steps);
      long mark = EventRanges.markOf(era.getCluster(), era.getEra());
      place = new Place(mark, start, number, place.hasEra() ? place : null);
    }
    return alike.getInherited() ? place.inherited() : place;
  }

  private static long after(long number, Iterator<Long> steps) {
    long next = number + steps.next();
    require(next >= number);
    return next;
  }

  private static void require(boolean condition) {
    if (!condition) {
      throw new IllegalArgumentException("not a cursor");
    }
  }
}
