/** Copies a large multicast to the replicas in slices, before it takes a place in the order. */
package io.viewq.group.preload;
