package io.viewq.state.zones;

import io.viewq.protocol.wire.NewTask;
import io.viewq.protocol.wire.TaskInfo;

/**
 * An unfinished task of a zone that its group has had to leave to another owner.
 *
 * @param terms see {@link io.viewq.state.tasks.TaskBoard#unlistedTermsOf}
 */
public record SurrenderedTask(String zone, TaskInfo info, NewTask terms) {}
