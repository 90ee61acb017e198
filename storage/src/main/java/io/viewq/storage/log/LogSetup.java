package io.viewq.storage.log;

import io.viewq.storage.disk.Disk;
import io.viewq.storage.identity.Witness;
import java.util.random.RandomGenerator;

/**
 * All that the log uses of the world outside.
 *
 * @param random draws the segments' salts, which users must not be able to guess
 */
public record LogSetup(
    Disk disk, Witness witness, RandomGenerator random, LogLimits limits, LogHost host) {}
