package io.batondb.core.control.metadata;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.batondb.protocol.Json;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.api.Test;

class DocumentFormatTest {
  @Test
  void unknownVersionIsRefusedWithBothVersions() {
    byte[] document = "{\"formatVersion\":2}".getBytes(StandardCharsets.UTF_8);
    assertThatThrownBy(Json.decode(document, DocumentFormat.class)::requireSupported)
        .hasMessageContainingAll("has formatVersion=2", "reads formatVersion=1");
  }
}
