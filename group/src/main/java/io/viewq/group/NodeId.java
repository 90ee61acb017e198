package io.viewq.group;

/** A node of the cluster, counted from 1. */
public record NodeId(int number) implements Comparable<NodeId> {
  @Override
  public int compareTo(NodeId other) {
    return Integer.compare(number, other.number);
  }

  @Override
  public String toString() {
    return "n" + number;
  }
}
