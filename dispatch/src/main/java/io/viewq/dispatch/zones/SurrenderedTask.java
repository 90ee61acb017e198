package io.viewq.dispatch.zones;

import io.viewq.protocol.wire.TaskInfo;
import org.jspecify.annotations.Nullable;

/** An unfinished task of a zone that its group has had to leave to another owner. */
public record SurrenderedTask(String zone, TaskInfo info, @Nullable String replyTo) {}
