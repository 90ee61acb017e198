/**
 * How a standby's copies get their entries and snapshots, and how a site's replicas give them. It
 * owns no thread, socket, file or clock. Unless a class says otherwise, it is for the ordering
 * thread.
 */
@NullMarked
package io.viewq.node.standby;

import org.jspecify.annotations.NullMarked;
