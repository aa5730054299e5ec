package io.batondb.server.http;

import io.batondb.client.Change;
import io.batondb.format.RangeJson;
import io.batondb.format.RowWriter;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.JacksonSerializable;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.jsontype.TypeSerializer;

/** The JSON form of a change, over HTTP and in the command line. */
public record ChangeJson(Change change) implements JacksonSerializable {
  /** Writes the change as one object. {@code generator} must come from a mapper. */
  public void writeTo(JsonGenerator generator) {
    generator.writeStartObject();
    generator.writeStringProperty(
        "operation",
        switch (change.operation()) {
          case PUT -> "put";
          case DELETE -> "delete";
          case DELETE_RANGE -> RangeJson.OPERATION;
        });
    RowWriter.writeJsonObject(generator.writeName("row"), change.row());
    if (change.range() != null) {
      RangeJson.formatBounds(change.range()).forEach(generator::writePOJOProperty);
    }
    generator.writeNumberProperty("partition", change.partition());
    generator.writeNumberProperty("position", change.position());
    generator.writeNumberProperty("version", change.version());
    generator.writeEndObject();
  }

  @Override
  public void serialize(JsonGenerator generator, SerializationContext context) {
    writeTo(generator);
  }

  @Override
  public void serializeWithType(
      JsonGenerator generator, SerializationContext context, TypeSerializer types) {
    writeTo(generator);
  }
}
