package io.batondb.cli;

import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Sizes as the command line writes them, in powers of 1,000: {@code 500GB}, {@code 30TB}. */
public final class ByteSizes implements ITypeConverter<Long> {
  private static final List<String> UNITS = List.of("B", "KB", "MB", "GB", "TB", "PB");
  private static final Pattern SYNTAX = Pattern.compile("(\\d{1,6}(?:\\.\\d{1,6})?)([KMGTP]?B)");

  @Override
  public Long convert(String text) {
    Matcher matcher = SYNTAX.matcher(text.toUpperCase(Locale.ROOT));
    if (!matcher.matches()) {
      throw new TypeConversionException(
          "'%s' is not a size; expected a number and one of %s, as in 30TB".formatted(text, UNITS));
    }
    return (long)
        (Double.parseDouble(matcher.group(1)) * Math.pow(1000, UNITS.indexOf(matcher.group(2))));
  }

  public static String format(long byteCount) {
    int unitIndex = Math.clamp((int) Math.log10((double) byteCount) / 3, 0, UNITS.size() - 1);
    return unitIndex == 0
        ? byteCount + "B"
        : String.format(
            Locale.ROOT, "%.1f%s", byteCount / Math.pow(1000, unitIndex), UNITS.get(unitIndex));
  }
}
