package io.batondb.cli.load;

/**
 * A record that is not a valid row. It is also one line of the {@code --rejects} file.
 *
 * @param error the message, with file, line and column
 * @param text the record as it was written
 */
public record RejectedRow(String file, long line, String error, String text) {}
