package io.viewq.state.zones;

/** A lock's capacity other than the default, in a zone that its group has had to leave. */
public record SurrenderedCapacity(String zone, String lock, int capacity) {}
