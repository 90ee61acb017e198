/** The parts from which a node's threads are made: loops, batches and bounds. */
@NullMarked
package io.viewq.loop;

import org.jspecify.annotations.NullMarked;
