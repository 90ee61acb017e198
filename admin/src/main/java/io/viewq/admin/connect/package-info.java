/** Finds a cluster, and asks its nodes and its directory with an operator's credentials. */
@NullMarked
package io.viewq.admin.connect;

import org.jspecify.annotations.NullMarked;
