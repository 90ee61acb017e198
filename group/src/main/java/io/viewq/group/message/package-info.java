/** What replicas say to each other, and its wire format. */
package io.viewq.group.message;
