/** What every member does: send, follow, deliver and compare. */
package io.viewq.group.member;
