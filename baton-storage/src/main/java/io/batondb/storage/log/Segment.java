package io.batondb.storage.log;

import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;

/** Identifies a segment file. Numbers are consecutive and start at 1. */
record Segment(long number, long salt) {
  private static final Pattern FILE_NAME = Pattern.compile("[0-9]{16}\\.log");

  String getFileName() {
    return formatFileName(number);
  }

  static String formatFileName(long number) {
    return String.format(Locale.ROOT, "%016d.log", number);
  }

  /** Returns the numbers of the segments among {@code fileNames}, in ascending order. */
  static List<Long> parseNumbers(List<String> fileNames) {
    return fileNames.stream()
        .filter(FILE_NAME.asMatchPredicate())
        .map(name -> Long.parseLong(name.substring(0, name.indexOf('.'))))
        .sorted()
        .toList();
  }
}
