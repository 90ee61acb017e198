package io.viewq.bench.load;

import java.time.Duration;

/** How long a load runs before it is measured, and for how long it is measured. */
public record Timing(Duration warmup, Duration measured) {}
