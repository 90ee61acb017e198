package io.viewq.bench.load;

/**
 * What one run of one system measured.
 *
 * @param claimP99Millis not a number, unless the load was an open loop
 * @param errors requests that failed or timed out
 * @param wrongClaims claims of a task that was never enqueued, or that had been claimed before
 */
public record Result(
    double operationsPerSecond,
    double cpuSecondsPerMillion,
    double claimP50Millis,
    double claimP99Millis,
    long errors,
    long wrongClaims) {}
