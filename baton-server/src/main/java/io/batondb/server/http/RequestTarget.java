package io.batondb.server.http;

import io.batondb.protocol.BatonException;
import io.batondb.protocol.Diagnostics;
import java.net.URLDecoder;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The decoded path and query of a request. Malformed input throws INVALID_REQUEST, and is never
 * repaired, because that would address another key.
 *
 * @param parameters the values of each query parameter, including empty ones
 */
record RequestTarget(String path, List<String> segments, Map<String, List<String>> parameters) {
  private static final Pattern SCHEME_AND_AUTHORITY = Pattern.compile("^https?://[^/?]*");

  /** Parses {@code uri}, which has one character per byte of the request line. */
  static RequestTarget parse(String uri) {
    String relative =
        uri.startsWith("/") ? uri : SCHEME_AND_AUTHORITY.matcher(uri).replaceFirst("");
    if (!relative.startsWith("/")) {
      throw BatonException.invalid("path=%s must start with '/'", Diagnostics.describeValue(uri));
    }
    String[] parts = relative.split("\\?", 2);
    var segments = new ArrayList<String>();
    for (String segment : parts[0].substring(1).split("/", -1)) {
      // A plus sign means a space only in the query.
      segments.add(decodeComponent(segment.replace("+", "%2B")));
    }
    return new RequestTarget(
        parts[0], segments, parts.length == 1 ? Map.of() : parseQuery(parts[1]));
  }

  private static Map<String, List<String>> parseQuery(String query) {
    var parameters = new LinkedHashMap<String, List<String>>();
    for (String pair : query.split("&", -1)) {
      if (pair.isEmpty()) {
        continue;
      }
      String[] parts = pair.split("=", 2);
      if (parts.length == 1) {
        throw BatonException.invalid(
            "query parameter %s has no value; expected name=value",
            Diagnostics.describeValue(pair));
      }
      parameters
          .computeIfAbsent(decodeComponent(parts[0]), _ -> new ArrayList<>())
          .add(decodeComponent(parts[1]));
    }
    return parameters;
  }

  private static String decodeComponent(String text) {
    if (text.chars()
        .noneMatch(
            character -> character == '%' || character == '+' || character > Byte.MAX_VALUE)) {
      return text;
    }
    try {
      byte[] bytes =
          URLDecoder.decode(text, StandardCharsets.ISO_8859_1)
              .getBytes(StandardCharsets.ISO_8859_1);
      return StandardCharsets.UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes)).toString();
    } catch (IllegalArgumentException | CharacterCodingException e) {
      throw BatonException.invalid(
          "%s in the URL is not percent-encoded UTF-8", Diagnostics.describeValue(text));
    }
  }

  /** Throws if the query has a parameter other than {@code allowedNames}. */
  void validateParameters(List<String> allowedNames) {
    for (String name : parameters.keySet()) {
      if (!allowedNames.contains(name)) {
        throw BatonException.invalid(
            "unknown query parameter %s; this request takes %s",
            Diagnostics.describeValue(name), allowedNames);
      }
    }
  }

  /**
   * Returns the values of parameter {@code name}. Empty values at the end count as absent, except
   * at an index for which {@code isEmptyValid}.
   */
  List<String> getValues(String name, IntPredicate isEmptyValid) {
    List<String> values = parameters.getOrDefault(name, List.of());
    int count = values.size();
    while (count > 0 && values.get(count - 1).isEmpty() && !isEmptyValid.test(count - 1)) {
      count--;
    }
    return values.subList(0, count);
  }

  /** Returns the only value of parameter {@code name}, or null if it is absent or empty. */
  @Nullable String findValue(String name) {
    return Request.findOnlyValue(name, getValues(name, _ -> false));
  }

  /** Returns the boolean parameter {@code name}, which is false if absent. */
  boolean parseFlag(String name) {
    String text = Objects.requireNonNullElse(findValue(name), "false");
    return switch (text.toLowerCase(Locale.ROOT)) {
      case "true", "1" -> true;
      case "false", "0" -> false;
      default ->
          throw BatonException.invalid(
              "%s=%s must be true or false", name, Diagnostics.describeValue(text));
    };
  }
}
