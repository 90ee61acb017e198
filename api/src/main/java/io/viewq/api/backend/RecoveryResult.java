package io.viewq.api.backend;

import java.util.List;
import java.util.Map;

/**
 * What a node has made of a {@link RecoveryOrder}.
 *
 * @param groups those that it is recovering, the directory among them
 * @param refusals why it begins others neither empty nor from a backup, and what to do, by group
 */
public record RecoveryResult(List<Integer> groups, Map<Integer, String> refusals) {}
