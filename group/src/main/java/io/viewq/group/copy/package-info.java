/**
 * A group's copy at a standby: its stable history, kept by a node that has no part in the group.
 */
package io.viewq.group.copy;
