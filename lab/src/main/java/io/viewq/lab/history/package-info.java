/** The record of a fault run: all that clients sent and received, and what befell the nodes. */
@NullMarked
package io.viewq.lab.history;

import org.jspecify.annotations.NullMarked;
