package io.viewq.api.search;

import io.viewq.api.backend.RoutingRefusals;
import io.viewq.api.gather.MapCheck;
import io.viewq.group.Clock;
import io.viewq.loop.SharedBudget;
import io.viewq.protocol.Limits;
import io.viewq.protocol.ZonePrefix;
import io.viewq.protocol.ZoneTable;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.Found;
import io.viewq.protocol.wire.QueueInfo;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.Search;
import io.viewq.protocol.wire.Sought;
import io.viewq.service.Caller;
import io.viewq.state.validation.InvalidRequestException;
import io.viewq.state.validation.ValidRequest;
import java.util.LinkedHashSet;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Fills one page of a search. It asks one group at a time, so nothing is fetched only to be thrown
 * away, and only one thread at a time is in here.
 */
public final class SearchPage implements Caller {
  /**
   * After this no further group is asked, so that a slow one still answers within the API's time.
   */
  static final long PAGE_MILLIS = 250;

  /** How often a page that waits for the directory looks again. */
  public static final long POLL_MILLIS = 10;

  /** What the objects of one queue or task take of the heap, beside their text. */
  private static final int ENTRY_BYTES = 512;

  private final Request request;
  private final Caller caller;
  private final Supplier<ZoneTable> zones;
  private final BiConsumer<ValidRequest, Caller> router;
  private final MapCheck mapCheck;
  private final Executor soon;
  private final SharedBudget memory;
  private final Clock clock;
  private final long endMillis;
  private final int limit;
  private final Found.Builder page;
  private SearchCursor cursor;
  private long foundBytes;

  /** The part of that which is taken from the memory. */
  private long heldBytes;

  /**
   * Prepares a page.
   *
   * @param memory is for all pages that wait for another group. Without room, one ends early
   * @param soon runs a task after {@link #POLL_MILLIS}
   */
  public SearchPage(
      Request request,
      Caller caller,
      Supplier<ZoneTable> zones,
      MapCheck mapCheck,
      BiConsumer<ValidRequest, Caller> router,
      SharedBudget memory,
      Clock clock,
      Executor soon) {
    Search search = request.getSearch();
    this.request = request;
    this.caller = caller;
    this.zones = zones;
    this.cursor = SearchCursor.first(zones.get(), ZonePrefix.of(search));
    this.mapCheck = mapCheck;
    this.soon = soon;
    this.router = router;
    this.memory = memory;
    this.clock = clock;
    this.endMillis = clock.monotonicMillis() + PAGE_MILLIS;
    this.limit = search.hasLimit() ? search.getLimit() : Limits.DEFAULT_PAGE_SIZE;
    this.page =
        Found.newBuilder().setSought(search.getSought()).setZonePrefix(search.getZonePrefix());
  }

  public void begin() {
    Search search = request.getSearch();
    ZoneTable known = zones.get();
    SearchCursor given =
        search.hasAfter()
            ? SearchCursor.parse(known, ZonePrefix.of(search), search.getAfter())
            : cursor;
    if (search.hasAfter() && SearchCursor.isAhead(known, search.getAfter())) {
      caller.reply(RoutingRefusals.NO_QUORUM);
    } else if (given == null) {
      caller.reply(
          InvalidRequestException.invalid(
                  "`after` is not a cursor of this search. Pass the `next` of the previous page.")
              .reply());
    } else {
      cursor = given;
      ask();
    }
  }

  @Override
  public void reply(Reply reply) {
    ErrorCode code = reply.getFailure().getCode();
    if (code == ErrorCode.NO_QUORUM || code == ErrorCode.OUTCOME_UNKNOWN) {
      // One group's outage must not hide what all the others have.
      page.addUnavailableGroups(cursor.group());
      moveOn(zones.get().childrenOf(cursor.group()).size(), null);
    } else if (reply.hasFailure()) {
      end(reply);
    } else {
      mapCheck.note(cursor.group(), reply);
      take(reply.getFound());
    }
  }

  /** A request whose caller has gone may get no reply, and the memory would never be freed. */
  @Override
  public boolean isGone() {
    return false;
  }

  private void take(Found part) {
    String site = zones.get().siteOf(cursor.group()).orElse("");
    for (QueueInfo queue : part.getQueuesList()) {
      page.addQueues(queue.toBuilder().setGroup(cursor.group()).setSite(site));
    }
    page.addAllTasks(part.getTasksList()).addAllQuarantines(part.getQuarantinesList());
    foundBytes +=
        part.getSerializedSize()
            + (long) ENTRY_BYTES * (part.getQueuesCount() + part.getTasksCount());
    int known = zones.get().childrenOf(cursor.group()).size();
    if (part.getChildren() > known) {
      // The cursor now passes that child by, so a newer map would not help.

      page.addUnavailableGroups(cursor.group());
    }
    moveOn(Math.min(part.getChildren(), known), part.hasNext() ? part.getNext() : null);
  }

  /** A group ends a page of queues early if their waits are much work, and is asked again. */
  private void moveOn(int children, @Nullable String next) {
    ZoneTable table = zones.get();
    if (!cursor.advance(table, children, next)) {
      finish(table);
    } else if ((next != null && page.getSought() != Sought.ALL_QUEUES)
        || room() == 0
        || clock.monotonicMillis() >= endMillis
        || !holdFound()) {
      page.setNext(cursor.format(table));
      finish(table);
    } else {
      ask();
    }
  }

  private boolean holdFound() {
    if (caller.isGone() || (foundBytes > heldBytes && !memory.tryTake(foundBytes - heldBytes))) {
      return false;
    }
    heldBytes = foundBytes;
    return true;
  }

  private int room() {
    return limit - page.getQueuesCount() - page.getTasksCount() - page.getQuarantinesCount();
  }

  private void ask() {
    ZoneTable table = zones.get();
    int children = table.childrenOf(cursor.group()).size();
    if (!table
        .presentGroupsWithPrefix(ZonePrefix.of(request.getSearch()))
        .contains(cursor.group())) {
      moveOn(children, null); // It has nothing left, and a site that is cut off could not reach it.
      return;
    }
    Search.Builder part =
        request.getSearch().toBuilder().setGroup(cursor.group()).setLimit(room()).clearAfter();
    Optional.ofNullable(cursor.within()).ifPresent(part::setAfter);
    router.accept(ValidRequest.ofNode(request.toBuilder().setSearch(part).build()), this);
  }

  /** Takes the table by which the cursor last moved. */
  private void finish(ZoneTable used) {
    if (mapCheck.isPending()
        && clock.monotonicMillis() < endMillis + MapCheck.PATIENCE_MILLIS
        && holdFound()) {
      soon.execute(() -> finish(used));
      return;
    }
    Set<Integer> unavailable = new LinkedHashSet<>(page.getUnavailableGroupsList());
    unavailable.addAll(mapCheck.groupsInDoubt());
    ZoneTable table = zones.get();
    if (page.hasNext() || cursor.moveToNewSite(used, table)) {
      page.setNext(cursor.format(table));
    }
    end(
        Reply.newBuilder()
            .setFound(page.clearUnavailableGroups().addAllUnavailableGroups(unavailable))
            .build());
  }

  private void end(Reply reply) {
    memory.giveBack(heldBytes);
    caller.reply(reply);
  }
}
