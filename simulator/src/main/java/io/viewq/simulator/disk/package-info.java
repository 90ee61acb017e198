/** A disk and a witness in memory, which fail as real ones do. */
@NullMarked
package io.viewq.simulator.disk;

import org.jspecify.annotations.NullMarked;
