package io.viewq.simulator.faults;

import io.viewq.group.message.Message;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** The kinds of message in the group protocol, so that faults cover any that is added. */
final class MessageTypes {
  static final List<Class<?>> ALL =
      Stream.of(Message.class.getPermittedSubclasses())
          .filter(type -> !type.equals(Message.Preloading.class)) // The load is too small for them.
          .sorted(Comparator.comparing(Class::getName))
          .toList();

  private MessageTypes() {}
}
