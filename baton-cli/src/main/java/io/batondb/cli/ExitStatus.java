package io.batondb.cli;

/** The exit statuses of every command. */
public final class ExitStatus {
  /** The command did what it was asked to, or there was nothing to do. */
  public static final int OK = 0;

  public static final int FAILED = 1;
  public static final int WRONG_USAGE = 2;

  /** A role change was rolled back or not started. */
  public static final int ROLES_UNCHANGED = 3;

  private ExitStatus() {}
}
