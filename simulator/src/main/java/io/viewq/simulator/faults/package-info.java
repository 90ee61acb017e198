/** The faults that a seed draws, kept within what the design promises to survive. */
@NullMarked
package io.viewq.simulator.faults;

import org.jspecify.annotations.NullMarked;
