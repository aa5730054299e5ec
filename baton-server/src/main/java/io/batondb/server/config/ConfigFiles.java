package io.batondb.server.config;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.batondb.protocol.BatonException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.MapperFeature;
import tools.jackson.databind.ObjectReader;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.exc.UnrecognizedPropertyException;
import tools.jackson.databind.module.SimpleModule;
import tools.jackson.databind.ser.std.ToStringSerializer;
import tools.jackson.dataformat.yaml.YAMLAnchorReplayingFactory;
import tools.jackson.dataformat.yaml.YAMLMapper;
import tools.jackson.dataformat.yaml.YAMLWriteFeature;

/** Reads and writes configuration records as YAML. */
public final class ConfigFiles {
  private static final String FILE_ATTRIBUTE = "file";
  private static final YAMLMapper MAPPER =
      // The default factory reads an alias as the name of its anchor.
      YAMLMapper.builder(YAMLAnchorReplayingFactory.builder().build())
          .enable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
          .disable(YAMLWriteFeature.WRITE_DOC_START_MARKER)
          .enable(MapperFeature.INFER_RECORD_GETTERS_FROM_COMPONENTS_ONLY)
          .changeDefaultPropertyInclusion(
              rules -> rules.withValueInclusion(JsonInclude.Include.NON_NULL))
          .addModule(
              new SimpleModule()
                  .addSerializer(Path.class, ToStringSerializer.instance)
                  .addDeserializer(Path.class, new PathDeserializer()))
          .build();

  private ConfigFiles() {}

  /**
   * Reads a record of {@code type}. A relative path in it is resolved against the file's directory,
   * and a value may refer to environment variables.
   *
   * @throws BatonException naming the file, and the key and value that are wrong
   */
  public static <T extends Record> T read(Path file, Class<T> type) {
    return read(file, type, System.getenv());
  }

  static <T extends Record> T read(Path file, Class<T> type, Map<String, String> environment) {
    ObjectReader reader =
        MAPPER.readerFor(type).withAttribute(FILE_ATTRIBUTE, file.toAbsolutePath());
    try (var parser =
        new EnvironmentParser(reader.createParser(Files.readAllBytes(file)), environment)) {
      T config = reader.readValue(parser);
      if (config == null) {
        throw BatonException.invalid("%s: expected a mapping of keys to values", file);
      }
      return config;
    } catch (IOException e) {
      throw BatonException.invalid("%s: cannot read the file: %s", file, e);
    } catch (JacksonException e) {
      throw BatonException.invalid("%s: %s%s", file, formatKey(e), formatReason(e));
    }
  }

  /** Does the slow part of the first {@link #read} of {@code type} in advance. */
  public static void prepareReader(Class<? extends Record> type) {
    MAPPER.readerFor(type);
    MAPPER.readTree("key: [value]");
  }

  /** Writes {@code config} in the form that {@link #read} accepts. */
  public static void write(Path file, Record config) {
    try {
      Files.writeString(
          file, EnvironmentParser.escapeReferences(MAPPER.writeValueAsString(config)));
    } catch (IOException e) {
      throw new UncheckedIOException("cannot write file=" + file, e);
    }
  }

  private static String formatKey(JacksonException error) {
    var key = new StringBuilder();
    for (JacksonException.Reference step : error.getPath()) {
      if (step.getPropertyName() == null) {
        key.append('[').append(step.getIndex()).append(']');
      } else {
        key.append(key.isEmpty() ? "" : ".").append(step.getPropertyName());
      }
    }
    return key.isEmpty() ? "" : key + ": ";
  }

  private static String formatReason(JacksonException error) {
    if (error instanceof UnrecognizedPropertyException unknown) {
      return "unknown key; expected one of "
          + unknown.getKnownPropertyIds().stream().map(String::valueOf).sorted().toList();
    }
    return error.getCause() instanceof BatonException cause
        ? cause.getMessage()
        : error.getOriginalMessage();
  }

  private static final class PathDeserializer extends ValueDeserializer<Path> {
    @Override
    public Path deserialize(JsonParser parser, DeserializationContext context) {
      String text = context.readValue(parser, String.class);
      if (text.isBlank()) {
        throw BatonException.invalid("path=\"%s\" is blank", text);
      }
      if (text.equals("~") || text.startsWith("~/")) {
        throw BatonException.invalid(
            "path=\"%s\" starts with ~, which is not expanded; write the full path, or ./%s for a directory of that name",
            text, text);
      }
      return ((Path) context.getAttribute(FILE_ATTRIBUTE)).resolveSibling(text).normalize();
    }
  }
}
