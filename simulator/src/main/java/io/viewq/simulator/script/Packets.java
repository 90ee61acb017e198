package io.viewq.simulator.script;

import io.viewq.group.NodeId;
import io.viewq.group.View;
import io.viewq.group.log.Entry;
import io.viewq.group.message.Message;
import io.viewq.simulator.cluster.Packet;
import java.util.List;
import java.util.function.Predicate;

/** Picks out packets, as in {@code packets().from(A).to(D, E).of(Append.class)}. */
public interface Packets extends Predicate<Packet> {
  /** Matches every packet of the group. Heartbeats are not packets. */
  static Packets packets() {
    return _ -> true;
  }

  default Packets from(NodeId... senders) {
    return packet -> test(packet) && List.of(senders).contains(packet.from());
  }

  default Packets to(NodeId... receivers) {
    return packet -> test(packet) && List.of(receivers).contains(packet.to());
  }

  default Packets of(Class<? extends Message> type) {
    return of(type, _ -> true);
  }

  default <M extends Message> Packets of(Class<M> type, Predicate<M> matches) {
    return packet ->
        test(packet)
            && type.isInstance(packet.message())
            && matches.test(type.cast(packet.message()));
  }

  /** Matches the appends that hold a view with that cause. */
  default Packets carrying(View.Cause cause) {
    Predicate<Entry> isView = it -> it instanceof Entry.ViewChange c && c.view().cause() == cause;
    return of(Message.Append.class, append -> append.entries().stream().anyMatch(isView));
  }
}
