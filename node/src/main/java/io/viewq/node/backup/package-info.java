/** How a new node is made from a backup. */
@NullMarked
package io.viewq.node.backup;

import org.jspecify.annotations.NullMarked;
