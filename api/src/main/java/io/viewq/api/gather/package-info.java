/**
 * What searches and the feed of many zones share: both ask many groups, by a map that may be old.
 */
@NullMarked
package io.viewq.api.gather;

import org.jspecify.annotations.NullMarked;
