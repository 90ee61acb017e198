/** What scenarios are written with: a cluster under load, faults, extra loads and scores. */
@NullMarked
package io.viewq.lab.stage;

import org.jspecify.annotations.NullMarked;
