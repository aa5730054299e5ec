package io.batondb.protocol;

import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.TokenStreamFactory;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.core.json.JsonFactoryBuilder;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.json.JsonMapper;

/**
 * The JSON encoding of role store documents and of infrequent messages. Unknown fields are ignored.
 */
public final class Json {
  public static final JsonMapper MAPPER = createMapper(StreamReadConstraints.defaults());

  private Json() {}

  /**
   * Returns the builder of every parser factory. By default, a factory would retain thousands of
   * the field names that its parsers have seen, whatever their length.
   */
  public static JsonFactoryBuilder createFactoryBuilder() {
    return JsonFactory.builder().disable(TokenStreamFactory.Feature.CANONICALIZE_PROPERTY_NAMES);
  }

  /** Returns a mapper like {@link #MAPPER} whose parsers enforce {@code constraints}. */
  public static JsonMapper createMapper(StreamReadConstraints constraints) {
    return JsonMapper.builder(createFactoryBuilder().streamReadConstraints(constraints).build())
        .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
        .disable(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES)
        .build();
  }

  public static byte[] encode(Object value) {
    return MAPPER.writeValueAsBytes(value);
  }

  public static <T> T decode(byte[] data, Class<T> type) {
    return MAPPER.readValue(data, type);
  }
}
