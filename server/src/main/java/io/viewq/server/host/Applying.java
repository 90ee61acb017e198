package io.viewq.server.host;

import io.viewq.dispatch.RequestMemory;
import io.viewq.server.config.Sizing;
import io.viewq.server.loop.Budget;
import io.viewq.server.loop.Workers;
import java.util.function.Consumer;

/**
 * What a node's dispatchers share.
 *
 * @param waiting bounds the requests that no dispatcher has seen yet
 * @param admitted bounds those that the dispatchers have under way
 */
record Applying(Workers workers, Budget waiting, RequestMemory admitted) {
  Applying(Sizing sizing, int groups, Consumer<Throwable> failed) {
    this(
        new Workers("apply", sizing.applyThreads(), failed),
        new Budget(sizing.memory().arrivalBytes()),
        new RequestMemory(
            sizing.memory().requestBytes(),
            sizing.memory().assuredRequestBytes() / groups,
            sizing.memory().largeInFlightBytes()));
  }
}
