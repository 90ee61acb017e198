package io.viewq.cluster.security;

import io.viewq.cluster.config.ConfigException;
import java.util.List;
import java.util.stream.Stream;

/** What a token's bearer is to the cluster. */
public enum Role {
  DEVICE("device"),
  PRODUCER("producer"),
  SUPERVISOR("supervisor"),
  ADMIN("admin"),
  READ_ONLY("read-only");

  private final String word;

  Role(String word) {
    this.word = word;
  }

  public static Role parse(String word) {
    return Stream.of(values())
        .filter(role -> role.word.equals(word))
        .findFirst()
        .orElseThrow(
            () ->
                new ConfigException(
                    "'%s' is not one of the roles %s".formatted(word, List.of(values()))));
  }

  boolean has(Permission permission) {
    return this == ADMIN
        || switch (permission) {
          case READ -> true;
          case READ_ANY_WORKER, SEARCH -> this != DEVICE;
          case USE_SESSIONS -> this != READ_ONLY;
          case WORK -> this == DEVICE || this == SUPERVISOR;
          case PRODUCE -> this == PRODUCER || this == SUPERVISOR;
          case SUPERVISE -> this == SUPERVISOR;
          case MONITOR -> this == READ_ONLY || this == SUPERVISOR;
          case ACT_AS_ANY_WORKER, BACK_UP, ADMINISTER -> false;
        };
  }

  @Override
  public String toString() {
    return word;
  }
}
