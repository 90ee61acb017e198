/** The commands that inspect and repair a cluster. */
@NullMarked
package io.viewq.cli.admin;

import org.jspecify.annotations.NullMarked;
