package io.viewq.simulator.cluster;

import io.viewq.group.Message;
import io.viewq.group.NodeId;

/** One message between two replicas of a group. */
public record Packet(NodeId from, NodeId to, int group, Message message) {}
