package io.batondb.protocol.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.batondb.protocol.Json;
import io.batondb.protocol.Message;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.charset.StandardCharsets;
import java.util.Collections;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

class JsonFormatTest {
  record Names(List<String> names) implements Message {}

  private static final MessageCodec CODEC =
      MessageCodec.createBuilder().addJson(1000, Names.class).build();

  private static Message encodeAndDecode(int nameCount) {
    ByteBuf buffer = Unpooled.buffer();
    CODEC.encode(new Names(Collections.nCopies(nameCount, "")), buffer);
    return CODEC.decode(buffer);
  }

  @Test
  void messageBetweenServersHasABoundedObjectCount() {
    assertThat(encodeAndDecode(1 << 20)).isInstanceOf(Names.class);
    assertThatThrownBy(() -> encodeAndDecode(1 << 21)).hasMessageContaining("Token count");
  }

  @Test
  void parsersRetainNoFieldName() {
    byte[] json = "{\"unknown\": 1}".getBytes(StandardCharsets.UTF_8);
    Supplier<String> parseName = () -> Json.MAPPER.readTree(json).propertyNames().iterator().next();
    assertThat(parseName.get()).isEqualTo("unknown").isNotSameAs(parseName.get());
  }
}
