/** Simulated machines and their network, which host the code under test as a real node does. */
@NullMarked
package io.viewq.simulator.cluster;

import org.jspecify.annotations.NullMarked;
