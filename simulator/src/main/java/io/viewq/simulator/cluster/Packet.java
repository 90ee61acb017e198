package io.viewq.simulator.cluster;

import io.viewq.group.NodeId;
import io.viewq.group.message.Message;

/** One message between two replicas of a group. */
public record Packet(NodeId from, NodeId to, int group, Message message) {}
