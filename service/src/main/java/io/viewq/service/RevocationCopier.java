package io.viewq.service;

import io.viewq.state.RevocationTable;
import io.viewq.state.StateMachine;
import io.viewq.state.access.RevocationSource;
import io.viewq.state.access.RevokedTokens;
import org.jspecify.annotations.Nullable;

/**
 * Copies revocations both ways. The sequencer logs those that its node knows and the group lacks,
 * and every replica tells its node of the group's.
 */
final class RevocationCopier {
  private final StateMachine state;
  private final SentMessages sentMessages;
  private final RevocationSource source;

  /** What the node knew when the group was last found to have it all, in this era. */
  private @Nullable RevokedTokens copied;

  private RevokedTokens given = RevokedTokens.NONE;
  private long askedEra = RevocationTable.NO_ERA;
  private long ticket;

  RevocationCopier(StateMachine state, SentMessages sentMessages, RevocationSource source) {
    this.state = state;
    this.sentMessages = sentMessages;
    this.source = source;
  }

  @SuppressWarnings("ReferenceEquality") // The table keeps one object until it changes.
  void giveToNode() {
    if (given != state.revocations().all()) {
      source.add(state.revocations().all());
      state.revocations().share(source.known());
      given = state.revocations().all();
    }
  }

  @SuppressWarnings("ReferenceEquality") // The source keeps one object until it changes.
  void sendIfDue() {
    if (sentMessages.hasRevocationsInFlight()) {
      return;
    }
    // The answer is read first, since the list must be as new as that.
    boolean completes = !state.takesTokens() && isAnsweredInThisEra();
    RevokedTokens known = source.known();
    if (!completes && known == copied) {
      return;
    }
    RevokedTokens change = state.revocations().changeTo(known);
    boolean isDue = completes || !change.isEmpty();
    copied = isDue ? null : known;
    if (isDue) {
      sentMessages.sendRevocations(change, completes ? askedEra : RevocationTable.NO_ERA);
    }
  }

  /** An earlier answer could lack a revocation that the recovery has taken from the log. */
  private boolean isAnsweredInThisEra() {
    if (askedEra != state.era()) {
      askedEra = state.era();
      ticket = source.ask(/* isRecovered= */ askedEra > 0);
      copied = null;
    }
    return source.isAnswered(ticket);
  }
}
