/** Large clusters, placed as real ones are, in which a node and then a rack go silent. */
@NullMarked
package io.viewq.simulator.scale;

import org.jspecify.annotations.NullMarked;
