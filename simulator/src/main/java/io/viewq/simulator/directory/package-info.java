/**
 * Runs in which the nodes have the real directory. An operator changes the cluster, loses the
 * directory's disks, and recovers it without the nodes that know best.
 */
@NullMarked
package io.viewq.simulator.directory;

import org.jspecify.annotations.NullMarked;
