/** What a backup records of each group. */
@NullMarked
package io.viewq.cluster.backup;

import org.jspecify.annotations.NullMarked;
