package io.viewq.state.validation;

import static io.viewq.state.validation.InvalidRequestException.invalid;

import io.viewq.protocol.Limits;
import io.viewq.protocol.wire.GetOperation;
import io.viewq.protocol.wire.ListOrder;
import io.viewq.protocol.wire.ListTasks;
import io.viewq.protocol.wire.OpenSession;
import io.viewq.protocol.wire.ReadEvents;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.Resume;
import io.viewq.protocol.wire.Search;
import io.viewq.protocol.wire.TaskState;

/** Checks every request but a write. Those are fewer, and are served from protobuf's objects. */
final class MessageCheck {
  private MessageCheck() {}

  static void check(Request request) throws InvalidRequestException {
    Fields.allKnown(request);
    switch (request.getKindCase()) {
      case WRITE -> throw new IllegalArgumentException("a write is checked as a frame");
      case OPEN_SESSION -> checkOpening(request.getOpenSession());
      case RESOLVE -> {
        Fields.allKnown(request.getResolve());
        Fields.operationId(request.getResolve().getSession(), request.getResolve().getSeq());
      }
      case GET_OPERATION -> {
        GetOperation operation = request.getGetOperation();
        Fields.allKnown(operation);
        Fields.operationId(operation.getSession(), operation.getSeq());
      }
      case GET_TASK -> {
        Fields.allKnown(request.getGetTask());
        Fields.taskReference("task", request.getGetTask().getTask());
      }
      case GET_QUEUE -> {
        Fields.allKnown(request.getGetQueue());
        Fields.name("queue", request.getGetQueue().getQueue());
      }
      case GET_WORKER -> {
        Fields.allKnown(request.getGetWorker());
        Fields.name("worker", request.getGetWorker().getWorker());
      }
      case GET_LOCK -> {
        Fields.allKnown(request.getGetLock());
        Fields.name("lock", request.getGetLock().getLock());
      }
      case GET_TAG -> {
        Fields.allKnown(request.getGetTag());
        Fields.name("tag", request.getGetTag().getTag());
      }
      case GET_HISTORY -> {
        Fields.allKnown(request.getGetHistory());
        Fields.taskReference("task", request.getGetHistory().getTask());
      }
      case READ_EVENTS -> checkFeed(request);
      case SEARCH -> checkSearch(request.getSearch());
      case RESUME -> checkResume(request.getResume());
      case LIST_QUEUES -> Fields.allKnown(request.getListQueues());
      case LIST_TASKS -> checkListing(request.getListTasks());
      case DESCRIBE_CLUSTER -> Fields.allKnown(request.getDescribeCluster());
      case ABANDON -> Fields.allKnown(request.getAbandon());
      case AUTHENTICATE -> Fields.allKnown(request.getAuthenticate());
      case KIND_NOT_SET -> throw invalid("The request asks for nothing. Set one of its kinds.");
    }
    switch (request.getKindCase()) {
      case DESCRIBE_CLUSTER, ABANDON, AUTHENTICATE, READ_EVENTS -> {}
      case SEARCH, RESUME -> {
        if (!request.getZone().isEmpty()) {
          throw invalid("A search or `resume` has no `zone`. Give a `zone_prefix` instead.");
        }
      }
      default -> Fields.name("zone", request.getZone());
    }
    if (!request.getActingAs().isEmpty()) {
      Fields.name("acting_as", request.getActingAs());
    }
  }

  private static void checkOpening(OpenSession opening) throws InvalidRequestException {
    Fields.allKnown(opening);
    if (!opening.getWorker().isEmpty()) {
      Fields.name("worker", opening.getWorker());
    }
    Fields.text("key", opening.getKey());
    Fields.range("replaces", opening.getReplaces(), 0, Long.MAX_VALUE);
  }

  private static void checkResume(Resume resume) throws InvalidRequestException {
    Fields.allKnown(resume);
    Fields.range("era", resume.getEra(), 1, Long.MAX_VALUE);
    if (!resume.getZonePrefix().isEmpty()) {
      Fields.name("zone_prefix", resume.getZonePrefix());
    }
  }

  private static void checkSearch(Search search) throws InvalidRequestException {
    Fields.allKnown(search);
    switch (search.getSought()) {
      case ALL_QUEUES, OVERDUE_TASKS, DEAD_TASKS, CRASH_LOOPING_TASKS, QUARANTINES -> {
        if (search.hasName()) {
          throw invalid("A search by `name` looks in every state. Leave out one or the other.");
        }
      }
      case NAMED_TASKS -> {
        if (Fields.text("name", search.getName()).isEmpty()) {
          throw invalid("`name` is missing or empty. Give that of a task, a worker or a lock.");
        }
      }
      case SOUGHT_UNSPECIFIED, UNRECOGNIZED ->
          throw invalid(
              "Across zones, `state` must be overdue, dead or crash_looping. List others by queue.");
    }
    if (!search.getZonePrefix().isEmpty()) {
      Fields.name("zone_prefix", search.getZonePrefix());
    }
    if (search.hasLimit()) {
      Fields.range("limit", search.getLimit(), 1, Limits.TASKS_PER_REQUEST);
    }
    Fields.text("after", search.getAfter());
  }

  /** The group that reads the cursor checks it. That of all groups can be long. */
  private static void checkFeed(Request request) throws InvalidRequestException {
    ReadEvents feed = request.getReadEvents();
    Fields.allKnown(feed);
    if (!request.getZone().isEmpty()) {
      Fields.name("zone", request.getZone());
      if (!feed.getZonePrefix().isEmpty()) {
        throw invalid("Give a `zone` or a `zone_prefix`, not both.");
      }
    } else if (!feed.getZonePrefix().isEmpty()) {
      Fields.name("zone_prefix", feed.getZonePrefix());
    }
    if (feed.hasLimit()) {
      Fields.range("limit", feed.getLimit(), 1, Limits.EVENTS_PER_PAGE);
    }
    Fields.range("wait_ms", feed.getWaitMs(), 0, Limits.WAIT_MILLIS);
  }

  private static void checkListing(ListTasks listing) throws InvalidRequestException {
    Fields.allKnown(listing);
    if (!listing.hasTag()) {
      Fields.name("queue", listing.getQueue());
    } else if (listing.getQueue().isEmpty()) {
      Fields.name("tag", listing.getTag());
    } else {
      throw invalid("Give either `queue` or `tag`, not both.");
    }
    switch (listing.getState()) {
      case READY, DELAYED, BLOCKED, CLAIMED, OVERDUE, DEAD -> {}
      case COMPLETED, CANCELLED, TASK_STATE_UNSPECIFIED, UNRECOGNIZED ->
          throw invalid(
              "`state` must be ready, delayed, blocked, claimed, overdue or dead."
                  + " Finished tasks can only be looked up by id.");
    }
    boolean isTimed =
        listing.getState() != TaskState.READY
            && listing.getState() != TaskState.DEAD
            && listing.getState() != TaskState.BLOCKED;
    if (listing.getOrder() != ListOrder.LIST_ORDER_UNSPECIFIED
        && (listing.getOrder() != ListOrder.DUE || !isTimed)) {
      throw invalid("`order` can only be due, for delayed, claimed or overdue tasks.");
    }
    if (listing.hasLimit()) {
      Fields.range("limit", listing.getLimit(), 1, Limits.TASKS_PER_REQUEST);
    }
    Fields.text("after", listing.getAfter());
  }
}
