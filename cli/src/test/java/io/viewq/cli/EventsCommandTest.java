package io.viewq.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.admin.ExitCode;
import io.viewq.protocol.Replies;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.Event;
import io.viewq.protocol.wire.EventPage;
import io.viewq.protocol.wire.Reply;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class EventsCommandTest extends CommandTest {
  @BeforeEach
  void giveOnePageAndThenRefuseTheToken() throws IOException {
    startNodes(1);
    EventPage.Builder page = EventPage.newBuilder().setNext("behind-both");
    for (String task : List.of("first", "second")) {
      page.addEvents(Event.newBuilder().setKind(Event.Kind.ENQUEUED).setTask(task));
    }
    nodes.getFirst().firstReplies.add(Reply.newBuilder().setEvents(page).build());
    nodes.getFirst().reply = Replies.failure(ErrorCode.FORBIDDEN, "No longer.");
  }

  @Test
  void aFollowerThatFailsOffersItsCursor() {
    Outcome outcome = viewq("events --follow");

    assertThat(outcome.exitCode()).isEqualTo(ExitCode.DENIED.number());
    assertThat(outcome.err()).contains("--after=behind-both");
  }
}
