package io.viewq.lab.faults;

/** The kinds of fault, each with the most that it may strike. */
enum FaultKind {
  KILL(Harm.PROCESS, 1, 3),
  TERMINATE(Harm.PROCESS, 1, 2),
  PAUSE(Harm.PROCESS, 1, 3),
  KILL_ALL(Harm.PROCESS, FaultKind.ALL, FaultKind.ALL),
  WIPE(Harm.DISK, 1, 2),
  ROLL_BACK(Harm.DISK, 1, 2),
  ROLL_BACK_AND_REBOOT(Harm.DISK, 1, 1),
  REBOOT(Harm.DISK, 1, 3),
  REBOOT_ALL(Harm.DISK, FaultKind.ALL, FaultKind.ALL),
  REBOOT_ALL_WITH_ONE_OLD_DISK(Harm.DISK, FaultKind.ALL, FaultKind.ALL),
  PARTITION(Harm.NETWORK, 1, 2),
  ONE_WAY_PARTITION(Harm.NETWORK, 1, 4),
  PARTIAL_PARTITION(Harm.NETWORK, 2, 4);

  enum Harm {
    PROCESS,
    /** It costs a node its vote, so no other may follow until all nodes are ready again. */
    DISK,
    NETWORK
  }

  private static final int ALL = 1_000;

  final Harm harm;
  final int fewestVictims;
  final int mostVictims;

  FaultKind(Harm harm, int fewestVictims, int mostVictims) {
    this.harm = harm;
    this.fewestVictims = fewestVictims;
    this.mostVictims = mostVictims;
  }

  /** Returns how many of the victims, from the first on, get an old disk. */
  int rolledBack(int victims) {
    return switch (this) {
      case ROLL_BACK -> victims;
      case ROLL_BACK_AND_REBOOT, REBOOT_ALL_WITH_ONE_OLD_DISK -> 1;
      default -> 0;
    };
  }
}
