/** The commands that change a cluster's nodes, tokens and certificates. */
@NullMarked
package io.viewq.cli.cluster;

import org.jspecify.annotations.NullMarked;
