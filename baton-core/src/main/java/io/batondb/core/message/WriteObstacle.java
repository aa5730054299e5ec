package io.batondb.core.message;

/** Why a partition's leader would save no write even if its cluster were Active. */
public enum WriteObstacle {
  SUSPENDED("is suspended"),
  NO_LEASE("has a leader without a lease"),
  UNKNOWN_TIME("has a leader without an agreed time"),
  DISK_FULL("has a replica with a full disk"),
  APPLY_STALLED("has stopped applying its log"),
  DAMAGED_LEADER("has a leader with damaged rows");

  private final String description;

  WriteObstacle(String description) {
    this.description = description;
  }

  /** Returns the predicate of a sentence whose subject is a cluster. */
  public String getDescription() {
    return description;
  }
}
