/** A library for operators: finding a cluster, its health, recovery, backups and its map. */
@NullMarked
package io.viewq.admin;

import org.jspecify.annotations.NullMarked;
