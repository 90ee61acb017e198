/** The Java client. */
@NullMarked
package io.viewq.client;

import org.jspecify.annotations.NullMarked;
