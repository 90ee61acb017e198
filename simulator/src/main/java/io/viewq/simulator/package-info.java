/** Seeded simulation of the group layer, the log and dispatch. */
@NullMarked
package io.viewq.simulator;

import org.jspecify.annotations.NullMarked;
