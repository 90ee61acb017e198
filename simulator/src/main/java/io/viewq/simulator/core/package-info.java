/** Simulated time, seeded chance and the record of a run. */
@NullMarked
package io.viewq.simulator.core;

import org.jspecify.annotations.NullMarked;
