package io.batondb.server.http;

import io.batondb.protocol.BatonException;
import io.batondb.protocol.Json;
import java.util.function.Function;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;

/** Parses request bodies that hold one JSON value. */
final class JsonBodies {
  private JsonBodies() {}

  /**
   * Passes {@code read} a parser at the first token of {@code body}.
   *
   * @param expected describes the body for error messages
   * @throws BatonException unless the body is exactly one well-formed value
   */
  static <T> T parseBody(byte[] body, String expected, Function<JsonParser, T> read) {
    try (JsonParser parser = Json.MAPPER.createParser(body)) {
      if (parser.nextToken() == null) {
        throw BatonException.invalid("the request body is empty; expected %s", expected);
      }
      T value = read.apply(parser);
      if (parser.nextToken() != null) {
        throw BatonException.invalid(
            "the request body has more than one JSON value; expected %s", expected);
      }
      return value;
    } catch (JacksonException e) {
      String position =
          e.getLocation() == null
              ? ""
              : " at line %d, column %d"
                  .formatted(e.getLocation().getLineNr(), e.getLocation().getColumnNr());
      throw BatonException.invalid("invalid JSON%s: %s", position, e.getOriginalMessage());
    }
  }
}
