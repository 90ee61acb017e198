/** Simulated clients, as awkward as the contract allows them to be. */
@NullMarked
package io.viewq.simulator.clients;

import org.jspecify.annotations.NullMarked;
