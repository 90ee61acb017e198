/**
 * The whole cluster as one node finds it, for the dashboard. A browser may talk only to the node
 * that served its page, so that node asks the others. None of this needs a quorum.
 */
package io.viewq.api.survey;
