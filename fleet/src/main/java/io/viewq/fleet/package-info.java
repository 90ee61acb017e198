/** Simulated devices, faults and the history checker for real processes. */
@NullMarked
package io.viewq.fleet;

import org.jspecify.annotations.NullMarked;
