/** Clusters of real processes on this machine. */
@NullMarked
package io.viewq.admin.local;

import org.jspecify.annotations.NullMarked;
