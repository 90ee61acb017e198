/** The commands that inspect and repair a cluster. */
@NullMarked
package io.viewq.cli.operate;

import org.jspecify.annotations.NullMarked;
