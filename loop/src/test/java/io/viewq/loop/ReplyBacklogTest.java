package io.viewq.loop;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.protocol.wire.QueueInfo;
import io.viewq.protocol.wire.QueueList;
import io.viewq.protocol.wire.Reply;
import java.util.Collections;
import org.junit.jupiter.api.Test;

class ReplyBacklogTest {
  @Test
  void aLongListCountsAsWhatItTakesDecoded() {
    ReplyBacklog backlog = new ReplyBacklog(1 << 20);
    QueueList.Builder queues =
        QueueList.newBuilder()
            .addAllQueues(Collections.nCopies(10_000, QueueInfo.getDefaultInstance()));
    Reply listing = Reply.newBuilder().setQueues(queues).build();
    Reply substitute = Reply.getDefaultInstance();

    assertThat(backlog.add(listing, substitute)).isSameAs(listing);
    assertThat(backlog.add(listing, substitute)).isSameAs(substitute);

    backlog.remove(listing);
    assertThat(backlog.add(listing, substitute)).isSameAs(listing);
  }
}
