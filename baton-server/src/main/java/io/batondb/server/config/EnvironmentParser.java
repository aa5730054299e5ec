package io.batondb.server.config;

import io.batondb.protocol.BatonException;
import java.util.Map;
import org.apache.commons.text.StringSubstitutor;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.util.JsonParserDelegate;

/**
 * Replaces references to environment variables in a file's values. It does so after parsing, so a
 * variable's content stays text, and cannot add keys.
 */
final class EnvironmentParser extends JsonParserDelegate {
  private final StringSubstitutor substitutor;

  EnvironmentParser(JsonParser parser, Map<String, String> environment) {
    super(parser);
    substitutor =
        new StringSubstitutor(environment)
            .setEnableUndefinedVariableException(true)
            .setDisableSubstitutionInValues(true);
  }

  /** Returns {@code text} in the form that is read as {@code text}. */
  static String escapeReferences(String text) {
    return text.replace("${", "$${");
  }

  @Override
  public @Nullable String getString() {
    String text = super.getString();
    try {
      return hasToken(JsonToken.VALUE_STRING) ? substitutor.replace(text) : text;
    } catch (IllegalArgumentException _) {
      throw BatonException.invalid(
          "value=\"%s\" names an environment variable that is not set", text);
    }
  }

  @Override
  public @Nullable String getValueAsString() {
    return hasToken(JsonToken.VALUE_STRING) ? getString() : super.getValueAsString();
  }

  @Override
  public @Nullable String nextStringValue() {
    return nextToken() == JsonToken.VALUE_STRING ? getString() : null;
  }
}
