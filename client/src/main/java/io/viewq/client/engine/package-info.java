/**
 * Internal: gets each request answered, by routing, hedging and repeating it in its session's
 * order. Unless a method says otherwise, everything here runs on the client's event loop.
 */
@NullMarked
package io.viewq.client.engine;

import org.jspecify.annotations.NullMarked;
