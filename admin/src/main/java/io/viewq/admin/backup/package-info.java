/** The files of a backup, and how they are copied from a cluster. */
@NullMarked
package io.viewq.admin.backup;

import org.jspecify.annotations.NullMarked;
