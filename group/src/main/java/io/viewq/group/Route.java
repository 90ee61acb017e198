package io.viewq.group;

import java.util.function.Consumer;

/** The way from a member to the sequencer of the last view in its log, which may be itself. */
record Route(View view, Consumer<Message> sequencer) {}
