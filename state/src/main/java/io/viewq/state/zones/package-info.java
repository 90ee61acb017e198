/** Which zones a group owns, and how a node tells it what the cluster's map asks of that. */
@NullMarked
package io.viewq.state.zones;

import org.jspecify.annotations.NullMarked;
