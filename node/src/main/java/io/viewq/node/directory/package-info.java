/**
 * Keeps the cluster's map: in the directory group, on each node's disk, and on its way between
 * them.
 */
@NullMarked
package io.viewq.node.directory;

import org.jspecify.annotations.NullMarked;
