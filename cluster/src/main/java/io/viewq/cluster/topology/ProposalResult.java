package io.viewq.cluster.topology;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonTypeName;
import java.util.List;

/** The directory's answer to a {@link Proposal}. */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "verdict")
public sealed interface ProposalResult {
  /** The change is in this map, or after a dry run would be. */
  @JsonTypeName("accepted")
  record Accepted(Topology map) implements ProposalResult {}

  /**
   * A node's report is in the map of this version, which was the newest at some time after the
   * report was sent. Hundreds may come at once, so none gets a copy of that.
   */
  @JsonTypeName("noted")
  record Noted(long version) implements ProposalResult {}

  /** The change is mistaken or unsafe. */
  @JsonTypeName("refused")
  record Refused(String reason) implements ProposalResult {}

  /** The proposal's token is revoked. */
  @JsonTypeName("denied")
  record Denied() implements ProposalResult {}

  /** A revocation is in the map, but these groups have yet to show that they have it. */
  @JsonTypeName("unconfirmed")
  record Unconfirmed(List<Integer> groups) implements ProposalResult {}

  /** The directory gave no answer in time. It may yet make the change. */
  @JsonTypeName("unavailable")
  record Unavailable() implements ProposalResult {}
}
