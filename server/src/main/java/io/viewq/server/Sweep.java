package io.viewq.server;

import io.viewq.dispatch.Caller;
import io.viewq.dispatch.validation.InvalidRequestException;
import io.viewq.dispatch.validation.ValidRequest;
import io.viewq.group.Clock;
import io.viewq.protocol.Limits;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.Found;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.Search;
import io.viewq.server.loop.Budget;
import java.util.Collections;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Fills one page of a search. It asks one group at a time, so nothing is fetched only to be thrown
 * away, and only one thread at a time is in here.
 */
final class Sweep implements Caller {
  /**
   * After this no further group is asked, so that a slow one still answers within the API's time.
   */
  static final long PAGE_MILLIS = 250;

  /** A group's number, and that group's own cursor unless it is to be listed from its start. */
  private static final Pattern CURSOR = Pattern.compile("([0-9]{1,9})(?:[.](.+))?");

  /** What the objects of one queue or task take of the heap, beside their text. */
  private static final int ENTRY_BYTES = 512;

  private final Request request;
  private final Caller caller;
  private final List<Integer> groups;
  private final BiConsumer<ValidRequest, Caller> router;
  private final Budget memory;
  private final Clock clock;
  private final long endMillis;
  private final int limit;
  private final Found.Builder page;
  private int group;
  private long foundBytes;

  /** The part of that which is taken from the memory. */
  private volatile long heldBytes;

  /**
   * Prepares a page.
   *
   * @param groups those to ask, in ascending order; at least one
   * @param memory is for all pages that wait for another group. Without room, one ends early
   */
  Sweep(
      Request request,
      Caller caller,
      List<Integer> groups,
      BiConsumer<ValidRequest, Caller> router,
      Budget memory,
      Clock clock) {
    Search search = request.getSearch();
    this.request = request;
    this.caller = caller;
    this.groups = groups;
    this.router = router;
    this.memory = memory;
    this.clock = clock;
    this.endMillis = clock.monotonicMillis() + PAGE_MILLIS;
    this.limit = search.hasLimit() ? search.getLimit() : Limits.DEFAULT_PAGE_SIZE;
    this.page =
        Found.newBuilder().setSought(search.getSought()).setZonePrefix(search.getZonePrefix());
  }

  void begin() {
    Search search = request.getSearch();
    Matcher cursor =
        CURSOR.matcher(search.hasAfter() ? search.getAfter() : groups.getFirst().toString());
    group = cursor.matches() ? Integer.parseInt(cursor.group(1)) : -1;
    if (Collections.binarySearch(groups, group) < 0) {
      caller.reply(
          InvalidRequestException.invalid(
                  "`after` is not a cursor of this search. Pass the `next` of the previous page.")
              .reply());
    } else {
      ask(cursor.group(2) == null ? fromStart() : fromStart().setAfter(cursor.group(2)));
    }
  }

  @Override
  public void reply(Reply reply) {
    ErrorCode code = reply.getFailure().getCode();
    if (code == ErrorCode.NO_QUORUM || code == ErrorCode.OUTCOME_UNKNOWN) {
      // One group's outage must not hide what all the others have.
      page.addUnavailableGroups(group);
      moveOn();
    } else if (reply.hasFailure()) {
      end(reply);
    } else {
      take(reply.getFound());
    }
  }

  /** A request whose caller has gone may get no reply, and the memory would never be freed. */
  @Override
  public boolean isGone() {
    return heldBytes == 0 && caller.isGone();
  }

  private void take(Found part) {
    page.addAllQueues(part.getQueuesList()).addAllTasks(part.getTasksList());
    foundBytes +=
        part.getSerializedSize()
            + (long) ENTRY_BYTES * (part.getQueuesCount() + part.getTasksCount());
    if (part.hasNext()) {
      finish(page.setNext(group + "." + part.getNext()));
    } else {
      moveOn();
    }
  }

  private void moveOn() {
    if (group == groups.getLast()) {
      finish(page);
      return;
    }
    group = groups.get(Collections.binarySearch(groups, group) + 1);
    if (room() == 0 || clock.monotonicMillis() >= endMillis || !holdFound()) {
      finish(page.setNext(Integer.toString(group)));
    } else {
      ask(fromStart());
    }
  }

  private boolean holdFound() {
    if (foundBytes > heldBytes && (caller.isGone() || !memory.tryTake(foundBytes - heldBytes))) {
      return false;
    }
    heldBytes = foundBytes;
    return true;
  }

  private Search.Builder fromStart() {
    return request.getSearch().toBuilder().setGroup(group).setLimit(room()).clearAfter();
  }

  private int room() {
    return limit - page.getQueuesCount() - page.getTasksCount();
  }

  private void ask(Search.Builder part) {
    router.accept(new ValidRequest(request.toBuilder().setSearch(part).build(), 0), this);
  }

  private void finish(Found.Builder found) {
    end(Reply.newBuilder().setFound(found).build());
  }

  private void end(Reply reply) {
    memory.giveBack(heldBytes);
    caller.reply(reply);
  }
}
