package io.viewq.group.member;

import io.viewq.group.View;
import io.viewq.group.message.Message;
import java.util.function.Consumer;

/** The way from a member to the sequencer of the last view in its log, which may be itself. */
public record RouteToSequencer(View view, Consumer<Message> sequencer) {}
