package io.viewq.state.zones;

import java.util.Map;

/** A queue's settings other than the defaults, in a zone that its group has had to leave. */
public record SurrenderedQueue(String zone, String queue, Map<String, Object> settings) {}
