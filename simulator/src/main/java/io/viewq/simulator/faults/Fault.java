package io.viewq.simulator.faults;

/** The kinds of fault. Each seed uses some of them. */
enum Fault {
  CRASH,
  RETIRE,
  REBOOT,
  POWER_CUT,
  DEATH_DURING_DISK_WORK,
  AMBUSH,
  PAUSE,
  SPLIT,
  ISOLATION,
  ONE_WAY_PARTITION,
  BROKEN_LINKS,
  CHURN,
  ATTRITION,
  POSTHUMOUS_PROMISE,
  CENSORSHIP,
  STORM,
  STALLED_DISK,
  FULL_DISK,
  FAILING_SYNCS,
  WIPED_DISK,
  OLD_DISK,
  FLIPPED_BIT,
  CLOCK_JUMP
}
