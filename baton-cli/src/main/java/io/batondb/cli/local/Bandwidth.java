package io.batondb.cli.local;

import io.batondb.cli.proxy.NetworkConditions;
import java.math.BigDecimal;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Bandwidths as the command line writes them: {@code 100mbit}, {@code unlimited}. */
final class Bandwidth implements ITypeConverter<Long> {
  private static final List<String> UNITS = List.of("bit", "kbit", "mbit", "gbit");
  private static final Pattern SYNTAX = Pattern.compile("(\\d{1,9}(?:\\.\\d{1,9})?)([kmg]?bit)");
  private static final String UNLIMITED = "unlimited";

  @Override
  public Long convert(String text) {
    if (text.equals(UNLIMITED)) {
      return NetworkConditions.UNLIMITED;
    }
    Matcher matcher = SYNTAX.matcher(text.toLowerCase(Locale.ROOT));
    long bitsPerSecond =
        matcher.matches()
            ? new BigDecimal(matcher.group(1))
                .movePointRight(3 * UNITS.indexOf(matcher.group(2)))
                .longValue()
            : 0;
    if (bitsPerSecond == 0) {
      throw new TypeConversionException(
          "'%s' is not a bandwidth; expected unlimited, or a positive number and kbit, mbit or gbit, as in 100mbit"
              .formatted(text));
    }
    return bitsPerSecond;
  }

  static String format(long bitsPerSecond) {
    if (bitsPerSecond == NetworkConditions.UNLIMITED) {
      return UNLIMITED;
    }
    long count = bitsPerSecond;
    int unitIndex = 0;
    for (; count % 1000 == 0 && unitIndex + 1 < UNITS.size(); unitIndex++) {
      count /= 1000;
    }
    return count + UNITS.get(unitIndex);
  }
}
