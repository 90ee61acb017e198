/** One replica's own calls: it admits them, gets them ordered, and answers them. */
@NullMarked
package io.viewq.service;

import org.jspecify.annotations.NullMarked;
