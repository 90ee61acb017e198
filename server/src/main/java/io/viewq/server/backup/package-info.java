/** What a backup records of each group, and how a new node is made from it. */
@NullMarked
package io.viewq.server.backup;

import org.jspecify.annotations.NullMarked;
