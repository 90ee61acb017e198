/** What the nodes report of themselves: a cluster's health, and the recovery of its groups. */
@NullMarked
package io.viewq.admin.nodes;

import org.jspecify.annotations.NullMarked;
