/** One failure detector for a whole node, shared by all its groups. */
package io.viewq.group.detector;
