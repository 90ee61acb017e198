/**
 * What both client ports share: back-pressure, deadlines, memory bounds and the way back for
 * replies.
 */
@NullMarked
package io.viewq.api.connection;

import org.jspecify.annotations.NullMarked;
