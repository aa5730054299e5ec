package io.batondb.protocol;

/** A write or table change that may have been applied, or may still be. */
public final class OutcomeUnknownException extends BatonException {
  private static final long serialVersionUID = 1;

  public OutcomeUnknownException(String message) {
    super(ErrorCode.OUTCOME_UNKNOWN, message);
  }
}
